//! One process asks many peers, which all live in a second process. `run` starts it.

mod link;
mod transports;

use anyhow::{Context as _, ensure};
use bytes::Bytes;
use commonware_runtime::{Runner, Spawner, Supervisor, tokio::Context};
use std::{
    env, fs,
    process::{Child, Command},
    str::FromStr,
    time::{Duration, Instant},
};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use transports::{Pair, Side};

/// Settings come from the environment, so that all three processes see the same ones.
fn setting<T: FromStr>(name: &str, default: T) -> T {
    let parse = |text: String| text.parse().ok().unwrap_or_else(|| panic!("{name} is malformed"));
    env::var(name).map_or(default, parse)
}

fn main() -> anyhow::Result<()> {
    let side = match env::args().nth(1).as_deref() {
        Some("link") => return link::run(),
        Some("near") => Side::Near,
        Some("far") => Side::Far,
        _ => anyhow::bail!("use the script `run`"),
    };
    let dir = tempfile::tempdir()?;
    let runtime = commonware_runtime::tokio::Config::new()
        .with_worker_threads(1)
        .with_storage_directory(dir.path());
    commonware_runtime::tokio::Runner::new(runtime).start(|context| async move {
        let work = move |context| async move {
            if side == Side::Near { ask(context).await } else { answer(context).await }
        };
        context.child("spike").spawn(work).await?
    })
}

/// A message begins with the size of the answer that it wants. Zero wants none.
fn message(bytes: usize, answer_bytes: u32) -> Bytes {
    let mut message = vec![7; bytes];
    message[..4].copy_from_slice(&answer_bytes.to_le_bytes());
    message.into()
}

/// Messages of this size only show that all before them have arrived.
const PING: usize = 8;

async fn answer(context: Context) -> anyhow::Result<()> {
    let answers = Bytes::from(vec![7; 1 << 20]);
    let mut tasks = JoinSet::new();
    for mut pair in transports::open(&context, Side::Far)?.await? {
        let answers = answers.clone();
        tasks.spawn(async move {
            let mut received = 0u64;
            while let Some((_, request)) = pair.inbox.recv().await {
                match u32::from_le_bytes(request[..4].try_into().unwrap()) as usize {
                    _ if request.len() == PING => {
                        (pair.send)(received.to_le_bytes().to_vec().into())
                    }
                    0 => {}
                    bytes => (pair.send)(answers.slice(..bytes)),
                }
                received += u64::from(request.len() != PING);
            }
        });
    }
    tasks.join_all().await;
    Ok(())
}

/// Sends `count` requests to each peer, with at most `depth` of them unanswered.
async fn round(
    pairs: Vec<Pair>,
    request: &Bytes,
    answer: u32,
    count: u64,
    depth: u64,
) -> Vec<Pair> {
    let mut tasks = JoinSet::new();
    for mut pair in pairs {
        let request = request.clone();
        tasks.spawn(async move {
            (0..depth.min(count)).for_each(|_| (pair.send)(request.clone()));
            for answered in 0..count {
                let (_, bytes) = pair.inbox.recv().await.expect("the connection broke");
                assert_eq!(bytes.len(), answer as usize);
                if answered + depth < count {
                    (pair.send)(request.clone());
                }
            }
            pair
        });
    }
    timeout(Duration::from_secs(120), tasks.join_all()).await.expect("a round took too long")
}

/// Fails unless every peer has received `expected` requests.
async fn confirm(pairs: &mut [Pair], expected: u64) -> anyhow::Result<()> {
    pairs.iter().for_each(|pair| (pair.send)(message(PING, 0)));
    for pair in pairs {
        let (_, count) = pair.inbox.recv().await.context("the connection broke")?;
        ensure!(count[..] == expected.to_le_bytes(), "requests were lost");
    }
    Ok(())
}

struct Far(Child);

impl Drop for Far {
    fn drop(&mut self) {
        _ = self.0.kill();
    }
}

async fn ask(context: Context) -> anyhow::Result<()> {
    let (rounds, count) = (setting("ROUNDS", 7), setting("REQUESTS", 1));
    let (depth, answer) = (setting("DEPTH", count), setting("ANSWER", 26_000));
    let request = message(setting("REQUEST", 100), answer);
    let pause = Duration::from_millis(setting("PAUSE_MS", 6000));

    let opening = transports::open(&context, Side::Near)?;
    sleep(Duration::from_millis(200)).await;
    let before_kib = resident_kib()?;
    let mut far = Command::new("nsenter");
    far.args(["--net", "--target", &env::var("THERE")?]).arg(env::current_exe()?).arg("far");
    let far = Far(far.spawn()?);
    let mut pairs = timeout(Duration::from_secs(60), opening).await??;
    confirm(&mut pairs, 0).await?;
    // QUIC probes the path's packet size at first, which must not be counted.
    sleep(Duration::from_secs(2)).await;
    let idle_kib = resident_kib()?;

    let meters = || anyhow::Ok([cpu_s(std::process::id())?, cpu_s(far.0.id())?, packets()?]);
    let (start, mut times) = (meters()?, Vec::new());
    for _ in 0..rounds {
        sleep(pause).await;
        let began = Instant::now();
        if answer == 0 {
            pairs.iter().for_each(|pair| (0..count).for_each(|_| (pair.send)(request.clone())));
        } else {
            pairs = round(pairs, &request, answer, count, depth).await;
            times.push(began.elapsed().as_millis());
        }
    }
    sleep(Duration::from_millis(300)).await;
    let end = meters()?;
    confirm(&mut pairs, rounds * count).await?;

    let [near, far, packets] = [0, 1, 2].map(|i| end[i] - start[i]);
    let requests = (rounds * count) as f64 * pairs.len() as f64;
    let gigabytes = requests * (request.len() as f64 + f64::from(answer)) / 1e9;
    let first = times.first().copied().unwrap_or(0);
    times.sort();
    let (median, most) = (times.get(times.len() / 2).unwrap_or(&0), times.last().unwrap_or(&0));
    println!(
        "ms first {first} median {median} most {most} | CPU near + far: {:.1} + {:.1} us a request, \
         {:.2} + {:.2} s a GB | {:.1} packets a request | near grew by {:.1} MiB idle, {:.1} used",
        near / requests * 1e6,
        far / requests * 1e6,
        near / gigabytes,
        far / gigabytes,
        packets / requests,
        (idle_kib - before_kib) / 1024.0,
        (resident_kib()? - before_kib) / 1024.0,
    );
    Ok(())
}

/// The time for which a process's threads have run, in the kernel too.
fn cpu_s(pid: u32) -> anyhow::Result<f64> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: both calls write only to the variable that they are given.
    let failed = unsafe {
        libc::clock_getcpuclockid(pid as i32, &mut clock) != 0
            || libc::clock_gettime(clock, &mut time) != 0
    };
    ensure!(!failed, "process {pid} has ended");
    Ok(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)
}

fn numbers(file: &str, label: &str) -> anyhow::Result<Vec<f64>> {
    let text = fs::read_to_string(file)?;
    let line = text.lines().find_map(|line| line.trim().strip_prefix(label)).context("no line")?;
    Ok(line.split_whitespace().filter_map(|word| word.parse().ok()).collect())
}

fn resident_kib() -> anyhow::Result<f64> {
    Ok(numbers("/proc/self/status", "RssAnon:")?[0])
}

/// Received and sent. A batch that the kernel has not cut up counts as one.
fn packets() -> anyhow::Result<f64> {
    numbers("/proc/net/dev", "near:").map(|counts| counts[1] + counts[9])
}
