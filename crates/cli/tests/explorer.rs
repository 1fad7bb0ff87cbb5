//! The explorer, in a real browser, while real validators put down an attack.

mod common;

use common::{Running, browser::Browser, eventually, lattice};
use serde_json::Value;
use std::{fs, process::Stdio};
use tempfile::TempDir;

/// Two of seven back invalid blocks, are caught, and are disabled.
const SCENARIO: &str = r#"
name = "explorer"
seed = 1
duration_s = 600
validators = 7

[[chains]]
count = 2
interval_ms = 1000
phase = "spread"
bundle_bytes = [1000, 2000]
cost_ms = [1, 1]

[[chains]]
count = 1
interval_ms = 1000
phase = "spread"
bundle_bytes = [1000, 2000]
cost_ms = [1, 1]
producer = "invalid"
misbehave_share = 1.0

[[adversaries]]
count = 2
from_s = 0
behaviours = ["back-invalid"]
"#;

fn count(page: &mut Browser, selector: &str) -> u64 {
    page.eval(&format!("document.querySelectorAll('{selector}').length")).as_u64().unwrap_or(0)
}

fn reads(page: &mut Browser, selector: &str, words: &str) {
    let text = format!("document.querySelector('{selector}').innerText");
    let holds = |text: Value| text.as_str()?.contains(words).then_some(());
    eventually(&format!("{selector} says {words:?}"), || holds(page.eval(&text)));
}

fn click(page: &mut Browser, selector: &str) -> String {
    let script = format!("{{ const a = document.querySelector('{selector}'); a.click(); a.hash }}");
    eventually(selector, || Some(page.eval(&script).as_str()?[1..].to_owned()))
}

fn it_finds_blocks_on_a_phone(page: &mut Browser, final_id: &str) {
    let search = |page: &mut Browser, words: &str, found: &str| {
        let form = "document.forms.search";
        page.eval(&format!("scrollTo(0, 0); {form}[0].value = '{words}'; {form}.requestSubmit()"));
        reads(page, "#block", found);
    };
    page.resize(375, 700);
    search(page, "what is this?", "Give a block's id");
    search(page, &format!(" 0x{}", final_id.to_uppercase()), final_id);
    assert_eq!(page.eval("block.getBoundingClientRect().top < innerHeight"), true);
    let chain = page.eval("block.querySelector('h2').textContent.split(' ')[0]");
    let chain = chain.as_str().unwrap();
    search(page, &format!("{chain} #1"), &format!("{chain} #1"));
    search(page, "absent", "no chain named absent");
    click(page, &format!(".lane a[href=\"#{chain}\"]"));
    reads(page, "#block h2", chain);
    it_pages_through_a_chain(page, chain);
    let is_cut = "[...document.querySelectorAll('.heading .zone')].some(it => it.scrollWidth > it.clientWidth)";
    assert_eq!(page.eval(is_cut), false);
    let edges = |row| {
        format!("[...document.querySelectorAll('{row} .zone')].map(it => it.offsetLeft).join()")
    };
    assert_eq!(page.eval(&edges(".heading")), page.eval(&edges("#lanes .lane:first-child")));
}

fn it_pages_through_a_chain(page: &mut Browser, chain: &str) {
    reads(page, "#chain", "one in 1,000 ms");
    assert_eq!(page.eval("chains.hidden"), true);
    reads(page, "#chain nav", "older");
    page.eval(&format!("location.hash = '{chain}/3'"));
    reads(page, ".history .chosen", "#3");
    reads(page, "#block h2", &format!("{chain} #3"));
    let id = page.eval("block.querySelector('code').textContent");
    assert_eq!(page.eval("document.querySelector('.history .chosen code').textContent"), id);
    assert_eq!(count(page, ".history li"), 10);
    assert_eq!(click(page, "#chain nav a:nth-child(2)"), format!("{chain}/11"));
    reads(page, ".history .chosen", "#11");
    assert_eq!(page.eval("document.documentElement.scrollWidth <= innerWidth"), true);

    page.eval("document.querySelector('#chain h2 a').click()");
    eventually("the lanes are back", || (page.eval("chains.hidden") == false).then_some(()));
    let typed = "document.forms.search[0]";
    for (words, lanes) in [(chain, 1), ("", 3)] {
        let event = "new Event('input', { bubbles: true })";
        page.eval(&format!("{typed}.value = '{words}'; {typed}.dispatchEvent({event})"));
        assert_eq!(count(page, "#lanes .lane:not([hidden])"), lanes);
    }
}

#[test]
fn it_shows_blocks_moving_and_an_attack_failing() {
    let Some(chromium) = Browser::find() else {
        // Straight to the terminal, since the harness hides what a passing test prints.
        let notice = b"SKIPPED: the explorer's test needs Chromium on PATH\n";
        return std::io::Write::write_all(&mut std::io::stderr(), notice).unwrap();
    };
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("scenario.toml"), SCENARIO).unwrap();
    let mut devnet = lattice();
    devnet.args(["devnet", "--scenario", "scenario.toml", "--dir", "net"]).current_dir(&dir);
    let mut devnet = Running(devnet.stdout(Stdio::null()).spawn().unwrap());
    let notice = eventually("it is up", || fs::read(dir.path().join("net/devnet.json")).ok());
    let notice: Value = serde_json::from_slice(&notice).unwrap();
    let page = &mut Browser::open(chromium, notice["explorer"].as_str().unwrap());

    reads(page, "#health", "live");
    assert_eq!((count(page, "#lanes .lane"), count(page, "#validators i")), (3, 7));
    let first = click(page, ".mark.final");
    reads(page, "#block code", &first);
    for words in
        ["by validators", "signed for their chunks", "drew its checkers", "never be undone"]
    {
        reads(page, "#block", words);
    }
    // Without a reload, a newer block takes that one's place.
    let newest = "document.querySelector('.mark.final:last-child').hash";
    let before = page.eval(newest);
    eventually("a block moves", || (page.eval(newest) != before).then_some(()));
    assert_eq!(count(page, "#waits path"), 2);

    reads(page, "#standings", "2 disabled");
    assert_eq!(count(page, "#validators .disabled"), 2);
    let accused = click(page, ".dispute:has(.badge.invalid) a");
    reads(page, "#block code", &accused);
    reads(page, "#block .badge", "invalid");
    reads(page, "#block", "against");

    it_finds_blocks_on_a_phone(page, &first);
    for width in [1500, 800, 375] {
        page.resize(width, 900);
        assert_eq!(page.eval("document.documentElement.scrollWidth <= innerWidth"), true);
    }
    let foreign = "performance.getEntriesByType('resource').some(r => !r.name.startsWith(origin))";
    assert_eq!(page.eval(foreign), false);
    devnet.terminate();
    reads(page, "#health", "no answer");
    assert!(page.faults.is_empty(), "{:#?}", page.faults);
}
