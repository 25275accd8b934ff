//! The control run: the same payments again, on a new cluster, with faults that do nothing.
//!
//! A payment's time depends on the others on its two channels far more than on its peers' classes, so
//! only its own twin says what it would have taken. `journal/wait-over-payments.md` has the figures.

use std::collections::HashMap;

use anyhow::Result;
use picket_testbed::{Action, Direction, Fault, Side, Target};

use super::Options;
use crate::judge::{judge, usual};
use crate::record::Record;
use crate::{Measure, Node, Workload};

/// By attempt, the channel that it entered by and the one that it asked to leave by.
pub type Ends = HashMap<usize, [usize; 2]>;

/// Gives each payment its usual time. Only a workload that is judged by that pays for a control run.
pub fn find_usual_times(record: &mut Record, options: &Options) {
    let needs_control = record.workload.measures_payments() && !record.workload.faults.is_empty();
    let (control, objections) = match needs_control.then(|| play(record, options)) {
        Some(Ok(control)) => {
            let objections = judge(&control).reasons;
            (Some(control), objections)
        }
        Some(Err(error)) => (None, vec![format!("{error:#}")]),
        None => (None, Vec::new()),
    };
    record.ineffective.extend(objections.iter().map(|it| format!("in the control run, {it}")));
    usual::fill_in(record, control.as_ref());
}

fn play(record: &Record, options: &Options) -> Result<Record> {
    let ends =
        record.payments.iter().filter_map(|it| Some((it.attempt?, [it.route.from, it.named])));
    let (ends, workload) = (ends.collect(), without_faults(record.workload.clone()));
    let node = Node { keep: None, sabotage: None, ..options.node.clone() };
    let options = Options { node, progress: options.progress, ..Options::default() };
    if options.progress {
        println!("Now the control run, with the same payments and no faults.");
    }
    picket_testbed::in_fresh_network(|| super::record(&workload, &options, Some(&ends), |_, _| {}))
}

/// The faults stay, harmless, so that the same channels are sampled. A takeover would excuse a wait.
fn without_faults(mut workload: Workload) -> Workload {
    let action = Action::LosePackets { from: Side::All, direction: Direction::Both, share: 0.0 };
    let harmless = |it: &Fault| Fault { at_s: it.at_s, ..Fault::new(Target::Standby, action, 0.0) };
    workload.faults =
        workload.faults.iter().take_while(|it| !it.safety_only).map(harmless).collect();
    workload.expect.retain(|measure, _| measure.is_safety());
    workload.expecting(Measure::Takeovers, Some(0.0))
}
