//! A real file system on a loop device whose image can fail and rot.

use std::{
    fs::{self, File},
    io::Read,
    os::unix::fs::FileExt,
    path::PathBuf,
    process::{Child, Command, Stdio},
};
use tempfile::TempDir;

pub struct Mount {
    folder: TempDir,
    server: Child,
    options: &'static str,
}

fn succeeds(folder: &TempDir, script: &str) -> bool {
    Command::new("sh").args(["-c", script]).current_dir(folder).status().unwrap().success()
}

impl Mount {
    pub fn new(mkfs: &str, options: &'static str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("device.c"), include_str!("device.c")).unwrap();
        assert!(succeeds(&folder, "cc -O2 -o device device.c && touch image && mkdir data"));
        let mut command = Command::new(folder.path().join("device"));
        command.args(["image", "outage"]).current_dir(&folder).stdout(Stdio::piped());
        let mut mount = Self { server: command.spawn().unwrap(), folder, options };
        mount.server.stdout.take().unwrap().read_to_end(&mut Vec::new()).unwrap();
        let script = format!("{mkfs} image >/dev/null && mount -o loop,{options} image data");
        assert!(succeeds(&mount.folder, &script), "this needs root, FUSE and {mkfs}");
        mount
    }

    pub fn data(&self) -> PathBuf {
        self.folder.path().join("data")
    }

    /// Empties the page cache, as a reboot does.
    pub fn remount(&self) {
        let script = format!("umount data && mount -o loop,{} image data", self.options);
        assert!(succeeds(&self.folder, &script));
    }

    pub fn set_outage(&self, is_out: bool) {
        let flag = self.folder.path().join("outage");
        if is_out { fs::write(flag, "") } else { fs::remove_file(flag) }.unwrap();
    }

    /// Zeroes these bytes wherever the device has them. The file system is not told.
    pub fn rot(&self, bytes: &[u8]) {
        let path = self.folder.path().join("image");
        let image = File::options().read(true).write(true).open(path).unwrap();
        let mut all = vec![0; image.metadata().unwrap().len() as usize];
        image.read_exact_at(&mut all, 0).unwrap();
        let places: Vec<_> = memchr::memmem::find_iter(&all, bytes).collect();
        assert!(!places.is_empty(), "the device lacks those bytes");
        for at in places {
            image.write_all_at(&vec![0; bytes.len()], at as u64).unwrap();
        }
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        succeeds(&self.folder, "rm -f outage; umount data || umount -l data; umount -l image");
        _ = self.server.kill();
        _ = self.server.wait();
    }
}
