//! A folder in which both releases run.

use crate::common::{Running, eventually, free_address};
use serde_json::Value;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::PathBuf,
    process::{Command, Stdio},
    sync::LazyLock,
    time::Duration,
};

pub const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The folder with an earlier release's programs.
fn release(version: &str) -> PathBuf {
    let mut script = Command::new("python3");
    script.arg(format!("{ROOT}/testing/promises/releases.py")).arg(version);
    let built = script.output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    String::from_utf8(built.stdout).unwrap().trim_end().into()
}

pub struct Site {
    folder: tempfile::TempDir,
    old: LazyLock<PathBuf>,
    http: reqwest::blocking::Client,
}

impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("the logs are in {}", self.folder.path().display());
        }
    }
}

impl Site {
    pub fn new() -> Self {
        // A post may wait for a minute, and one that was given up and repeated would be a new block.
        let http = reqwest::blocking::Client::builder().timeout(Duration::from_secs(90));
        let http = http.no_proxy().build().unwrap();
        Self { folder: tempfile::tempdir().unwrap(), old: LazyLock::new(|| release("1")), http }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl ToString) {
        fs::write(self.path(name), contents.to_string()).unwrap();
    }

    pub fn read(&self, name: &str) -> Option<Value> {
        serde_json::from_slice(&fs::read(self.path(name)).ok()?).ok()
    }

    /// Every file below a folder, with its contents.
    pub fn tree(&self, name: &str) -> BTreeMap<PathBuf, Vec<u8>> {
        let (mut files, mut paths) = (BTreeMap::new(), vec![self.path(name)]);
        while let Some(path) = paths.pop() {
            match fs::read_dir(&path) {
                Ok(entries) => paths.extend(entries.map(|entry| entry.unwrap().path())),
                Err(_) => drop(files.insert(path.clone(), fs::read(path).unwrap())),
            }
        }
        files
    }

    /// The first word is `old`, `rogue`, `installed`, `new` or `new-rogue`.
    fn command(&self, line: &str) -> Command {
        let mut words = line.split_whitespace();
        let mut command = Command::new(match words.next().unwrap() {
            "old" => self.old.join("lattice"),
            "rogue" => self.old.join("lattice-rogue"),
            "installed" => self.path("lattice"),
            "new-rogue" => env!("CARGO_BIN_EXE_lattice-rogue").into(),
            _ => env!("CARGO_BIN_EXE_lattice").into(),
        });
        command.env("LATTICE_NO_TOKEN", "true");
        command.args(words).current_dir(self.folder.path()).stdin(Stdio::null());
        command
    }

    pub fn start(&self, log: &str, line: &str) -> Running {
        let log = File::options().create(true).append(true).open(self.path(&format!("{log}.log")));
        Running(self.command(line).stdout(Stdio::null()).stderr(log.unwrap()).spawn().unwrap())
    }

    pub fn attempt(&self, line: &str) -> Result<String, String> {
        let output = self.command(line).output().unwrap();
        let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
        if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        self.attempt(line).expect(line)
    }

    #[track_caller]
    pub fn refuses(&self, line: &str, why: &str) {
        let said = self.attempt(line).expect_err(line);
        assert!(said.contains(why), "{line}: {said}");
    }

    pub fn get(&self, url: &str) -> Option<(u16, String)> {
        let response = self.http.get(url).send().ok()?;
        Some((response.status().as_u16(), response.text().ok()?))
    }

    /// The first answer that is not "try again".
    pub fn answer(&self, url: &str) -> (u16, String) {
        eventually(url, || self.get(url).filter(|(status, _)| ![429, 503].contains(status)))
    }

    #[track_caller]
    pub fn json(&self, url: &str) -> Value {
        let (status, body) = self.answer(url);
        assert_eq!(status, 200, "{url}: {body}");
        serde_json::from_str(&body).unwrap()
    }

    /// A gateway of the chain `busy`, and its URL.
    pub fn gateway(&self, release: &str, genesis: &str) -> (Running, String) {
        let (address, name) = (free_address(), format!("{release}-gateway"));
        let own = format!("--chain busy --key team.key --data {name} --listen {address}");
        (
            self.start(&name, &format!("{release} gateway {genesis} {own}")),
            format!("http://{address}"),
        )
    }

    /// Gives the block's id.
    pub fn post(&self, gateway: &str, query: &str, bundle: &str) -> String {
        let url = format!("{gateway}/v1/chains/busy/blocks?{query}");
        let post = || self.http.post(&url).body(bundle.to_owned()).send().ok();
        let answer =
            eventually(&url, || post().filter(|it| !matches!(it.status().as_u16(), 429 | 503)));
        let (status, body) = (answer.status(), answer.json::<Value>().unwrap());
        assert!(status.is_success(), "{body}");
        body["id"].as_str().unwrap().into()
    }

    pub fn apis(&self, genesis: &str) -> Vec<String> {
        let members = self.read(genesis).unwrap()["validators"].take();
        members.as_array().unwrap().iter().map(|it| it["api"].as_str().unwrap().into()).collect()
    }
}
