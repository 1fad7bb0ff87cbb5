use crate::output::Output;
use lattice_gateway::{Listed, Queue};
use serde_json::json;
use std::path::PathBuf;

/// Show or shorten the queue of a gateway that is stopped
#[derive(clap::Subcommand)]
pub enum Step {
    /// List the blocks that it has accepted, and that have not ended
    List(Place),
    /// Stop offering the blocks from this number on. They can still become final, so keep their parents
    Drop {
        number: u64,
        #[command(flatten)]
        place: Place,
    },
}

#[derive(clap::Args)]
pub struct Place {
    /// The gateway's data directory
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn print(json: bool, blocks: &[Listed], last_line: &str) -> anyhow::Result<()> {
    let (mut rows, mut text) = (Vec::new(), String::new());
    for Listed { number, header, has_bundle } in blocks {
        let (id, parent) = header.as_ref().map(|it| (it.id(), it.parent)).unzip();
        let name = id.map_or("(its record is damaged)".into(), |id| id.to_string());
        let remark = if *has_bundle { "" } else { "  lost: post it again" };
        text += &format!("{number}  {name}{remark}\n");
        rows.push(json!({"number": number, "id": id, "parent": parent, "lost": !has_bundle}));
    }
    Output { json }.print(&rows, format!("{text}{} {last_line}", blocks.len()))
}

pub fn run(step: Step) -> anyhow::Result<()> {
    match step {
        Step::List(Place { data, json }) => print(json, &Queue::open(&data)?.list(), "queued"),
        Step::Drop { number, place: Place { data, json } } => {
            print(json, &Queue::open(&data)?.drop_from(number)?, "dropped")
        }
    }
}
