use super::*;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use tempfile::TempDir;

const TIME: Duration = Duration::from_secs(20);

fn open(site: &TempDir, program: &str) -> Folder {
    let path = site.path().join(program);
    if !path.exists() {
        fs::write(&path, program).unwrap();
    }
    Folder::new(site.path().join("compiled"), path)
}

fn module(number: u8) -> blake3::Hash {
    blake3::hash(&[number])
}

fn put(folder: &Folder, number: u8, time: Duration, code: u8) -> Result<Vec<u8>, Fault> {
    folder.get_or_compile((module(number), time), Vec::new, || Ok(vec![code]))
}

#[test]
fn those_who_share_it_compile_once() {
    let (site, times) = (TempDir::new().unwrap(), AtomicU32::new(0));
    let compile = || {
        times.fetch_add(1, Relaxed);
        thread::sleep(4 * BETWEEN_LOOKS);
        Ok(vec![7])
    };
    thread::scope(|scope| {
        for folder in [(); 8].map(|()| open(&site, "one")) {
            let get = move || folder.get_or_compile((module(0), TIME), Vec::new, compile);
            scope.spawn(move || assert_eq!(get(), Ok(vec![7])));
        }
    });
    assert_eq!(times.into_inner(), 1);
}

/// Bug 4641. Only root can give a file away, so that part needs root.
#[test]
fn code_that_another_user_can_have_written_is_neither_run_nor_written_over() {
    use std::os::unix::fs::{PermissionsExt, chown, symlink};
    type Trick = fn(&std::path::Path, &std::path::Path) -> io::Result<()>;
    let mut tricks: Vec<Trick> = vec![
        |file, _| fs::set_permissions(file, fs::Permissions::from_mode(0o620)),
        |file, other| fs::hard_link(file, other),
        |file, other| fs::rename(file, other).and_then(|()| symlink(other, file)),
    ];
    if rustix::process::geteuid().is_root() {
        tricks.push(|file, _| chown(file, Some(1), None));
    }
    for trick in tricks {
        let site = TempDir::new().unwrap();
        let folder = open(&site, "one");
        put(&folder, 0, TIME, 7).unwrap();
        let file = folder.file(folder.name(module(0)).unwrap());
        let planted = fs::read(&file).unwrap();
        trick(&file, &site.path().join("other")).unwrap();
        assert_eq!((folder.code(module(0)), put(&folder, 0, TIME, 8)), (None, Ok(vec![8])));
        assert_eq!(fs::read(&file).unwrap(), planted);
    }
}

#[test]
fn code_that_is_damaged_or_anothers_is_made_again() {
    let site = TempDir::new().unwrap();
    let folder = open(&site, "one");
    let file = |number| folder.file(folder.name(module(number)).unwrap());
    put(&folder, 0, TIME, 7).unwrap();
    assert_eq!(open(&site, "one").code(module(0)), Some(vec![7]));
    assert_eq!(open(&site, "another program").code(module(0)), None);
    fs::copy(file(0), file(1)).unwrap();
    assert_eq!(folder.code(module(1)), None);
    let whole = fs::read(file(0)).unwrap();
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped, &whole[..at]] {
            fs::write(file(0), damaged).unwrap();
            assert_eq!(folder.code(module(0)), None);
        }
    }
    put(&folder, 0, TIME, 8).unwrap();
    assert_eq!(folder.code(module(0)), Some(vec![8]));
}

/// Bug 1922.
#[test]
fn a_failure_that_took_no_time_is_soon_forgotten() {
    let site = TempDir::new().unwrap();
    let (folder, failure) = (open(&site, "one"), Err(Fault::new("no process is left")));
    let began = Instant::now();
    assert_eq!(folder.get_or_compile((module(0), TIME), Vec::new, || failure.clone()), failure);
    while put(&folder, 0, TIME, 7) != Ok(vec![7]) {
        assert!(began.elapsed() < Duration::from_secs(20), "it is still believed");
        thread::sleep(BETWEEN_LOOKS);
    }
}

#[test]
fn a_failure_is_repeated_only_with_more_time() {
    let site = TempDir::new().unwrap();
    let (folder, failure) = (open(&site, "one"), Err(Fault::new("too slow")));
    let compile = || {
        thread::sleep(Duration::from_secs(1));
        failure.clone()
    };
    assert_eq!(folder.get_or_compile((module(0), TIME), Vec::new, compile), failure);
    assert_eq!(put(&folder, 0, TIME, 7), failure);
    assert_eq!(put(&folder, 0, 2 * TIME, 7), Ok(vec![7]));
}

#[test]
fn neither_a_paused_neighbour_nor_a_missing_disk_stops_compiling() {
    let site = TempDir::new().unwrap();
    let folder = open(&site, "one");
    let _held = folder.lock(folder.name(module(0)).unwrap(), TIME).unwrap();
    assert_eq!(put(&folder, 0, BETWEEN_LOOKS, 7), Ok(vec![7]));
    let gone = Folder::new(site.path().join("gone/compiled"), folder.program);
    assert_eq!(put(&gone, 0, TIME, 7), Ok(vec![7]));
    assert!(!site.path().join("gone").exists());
}

#[test]
fn only_code_that_no_chain_needs_makes_room() {
    let site = TempDir::new().unwrap();
    let folder = open(&site, "one");
    (0..3).for_each(|number| _ = put(&folder, number, TIME, 7));
    fs::write(folder.path.join("notes"), "an operator's").unwrap();
    let needed = HashSet::from([folder.name(module(0)).unwrap()]);
    folder.shrink_to(2 * LEAST_BYTES, &needed).unwrap();
    assert_eq!((1..3).filter_map(|number| folder.code(module(number))).count(), 1);
    assert!(folder.shrink_to(0, &needed).is_err());
    assert!(folder.code(module(0)).is_some() && folder.path.join("notes").exists());
}

/// Bug 1031. Opening a named pipe hangs until somebody opens its other end.
#[test]
fn a_file_that_hangs_is_done_without_until_it_answers() {
    let site = TempDir::new().unwrap();
    let folder = open(&site, "one");
    put(&folder, 0, TIME, 7).unwrap();
    let pipe = folder.file(folder.name(module(1)).unwrap());
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    assert_eq!(folder.code(module(1)), None);
    assert_eq!(put(&folder, 1, TIME, 8), Ok(vec![8]));
    fs::write(&pipe, "").unwrap();
    let is_back = |_| {
        thread::sleep(BETWEEN_LOOKS);
        folder.code(module(0)) == Some(vec![7])
    };
    assert!((0..1000).any(is_back));
}
