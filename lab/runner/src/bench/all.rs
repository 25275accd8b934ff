//! Every benchmark in one go, the most important first.

use std::fs;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;

use super::rate::{self, Curve, Search};
use super::takeovers::Series;
use super::trial::Trials;
use super::{SPEED_WORKLOADS, paths, workloads};

/// Where the search for the hub's highest rate starts.
const HUB_RATE: f64 = 80.0;

/// The tables so far.
struct Figures<'a> {
    trials: &'a Trials,
    began: Instant,
    text: String,
    complete: bool,
}

impl Figures<'_> {
    /// Prints and saves a benchmark's tables. One that could not run does not stop the rest.
    fn add(&mut self, title: &str, tables: Result<String>) -> Result<()> {
        self.complete &= tables.is_ok();
        let tables = tables.unwrap_or_else(|error| format!("Not measured: {error:#}\n"));
        let minutes = self.began.elapsed().as_secs_f64() / 60.0;
        let section = format!("## {title}\n\n{tables}\nDone after {minutes:.1} minutes.\n\n");
        print!("\n{section}");
        self.text += &section;
        Ok(fs::write(self.trials.out.join("figures.md"), &self.text)?)
    }

    fn add_search(&mut self, title: &str, trials: &Trials, options: &str) -> Result<Curve> {
        let (tables, curve) = match parsed::<Search>(options).run(trials) {
            Ok((tables, curve)) => (Ok(tables), curve),
            Err(error) => (Err(error), Curve::default()),
        };
        self.add(title, tables).map(|()| curve)
    }
}

fn parsed<T: Parser>(options: &str) -> T {
    T::parse_from(["picket-lab"].into_iter().chain(options.split_whitespace()))
}

pub fn run(picket: &Trials) -> Result<()> {
    let hub = &picket.of_hub().context("`make bench` builds the LDK hub")?;
    let mut figures =
        Figures { trials: picket, began: Instant::now(), text: String::new(), complete: true };
    figures.add("Workloads", workloads(picket, &SPEED_WORKLOADS))?;
    figures.add("Takeovers", parsed::<Series>("").run(picket))?;

    let ours = figures.add_search("Rate by cores", picket, "")?;
    let hub_search = |cores: u16, from: f64| format!("--cores {cores} --from {from}");
    let mut theirs = figures.add_search("The hub's rate", hub, &hub_search(16, HUB_RATE))?;
    let plot = |theirs: &Curve| rate::plot(picket, &[("Picket", &ours), ("LDK hub", theirs)]);
    plot(&theirs)?;
    figures.add("The hub's takeovers", workloads(hub, &["host-loss"]))?;

    let overload = ours.overload().context("no rate held");
    figures.add("Overload", overload.and_then(|overload| overload.run(picket)))?;
    figures.add("Neighbours", paths::neighbours(picket))?;
    figures.add("Other paths", paths::small_and_large(picket))?;

    let from = theirs.0.first().map_or(HUB_RATE, |(_, rate)| *rate);
    let fewer = figures.add_search("The hub on fewer cores", hub, &hub_search(4, from))?;
    theirs.0.splice(..0, fewer.0);
    plot(&theirs)?;

    print!("\n{}", figures.text);
    println!("These tables, the reports and the plots are in {}.", picket.out.display());
    ensure!(figures.complete, "a benchmark could not be run; see \"Not measured\" above");
    Ok(())
}
