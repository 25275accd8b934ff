//! The report for a terminal. The verdict comes last.

use std::fmt;

use super::faults::Part;
use super::{Report, figure};
use crate::Measure;
use crate::judge::a_few;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let run = &self.run;
        for note in self.notes.iter().take(10) {
            writeln!(f, "note: {}", plain(note))?;
        }
        if run.channels > 0 {
            writeln!(
                f,
                "{} channels, {} attempts ({:.0} a second, {} skipped), {} signatures checked\n\
                 set-up {:.1} s, drain {:.1} s, audit {:.1} s; the lab used {:.1} of {} cores; \
                 {} bytes stored an attempt",
                run.channels,
                run.attempts,
                run.attempts_per_s,
                run.skipped,
                run.signatures_checked,
                run.set_up_s,
                run.drain_s,
                run.audit_s,
                run.lab_cpu_cores,
                run.machine_cores,
                figure(run.store_bytes_per_attempt),
            )?;
            let [p50, p99] = [run.own_through_ms.p50, run.own_through_ms.p99].map(figure);
            writeln!(f, "through the node, less waits for revocations: {p50} ms, {p99} ms at p99")?;
            for line in run.time_spent.main_wait().into_iter().chain(run.time_spent.limits()) {
                writeln!(f, "{}", plain(&line))?;
            }
            if run.early_acks > 0 {
                writeln!(f, "{} ACKs were ahead of the log", run.early_acks)?;
            }
            let seconds = run.seconds.iter().map(|(service, count)| format!("{count} s {service}"));
            writeln!(f, "{}", seconds.collect::<Vec<_>>().join(", "))?;
        }
        for fault in &self.faults {
            writeln!(
                f,
                "at {:.1} s, {}, with {} updates in flight:\n    outage {} s, first forward {} s, \
                 99% of channels {} s, {} failed by the node, {} connections ended",
                fault.struck_s,
                fault.description,
                fault.updates_in_flight,
                figure(fault.outage_s),
                figure(fault.first_forward_s),
                figure(fault.resume_p99_s),
                fault.failed_by_node,
                fault.connections_ended,
            )?;
            let Part { sampled: caught, spread } = &fault.payments_added_wait_s;
            if *caught > 0 {
                let [p50, p99] = [spread.p50, spread.p99].map(figure);
                writeln!(
                    f,
                    "    it added {p50} s to the median of {caught} payments, and {p99} s at p99"
                )?;
            }
            if let Some(main) = fault.time_spent.main_wait() {
                let share = 100.0 * fault.payments_on_ended_connections_share.unwrap_or_default();
                writeln!(f, "    {share:.0}% of those were on ended connections; {main}")?;
            }
            if fault.added_wait_s.p50.is_some() {
                let [p50, p99] = [fault.added_wait_s.p50, fault.added_wait_s.p99].map(figure);
                writeln!(f, "    it added {p50} s to the median channel, and {p99} s at p99")?;
            }
            let parts = [("an", &fault.added_wait_there_s), ("no", &fault.added_wait_elsewhere_s)];
            for (ends, part) in parts.iter().filter(|_| parts.iter().all(|it| it.1.sampled > 0)) {
                let (count, [p50, p99]) =
                    (part.sampled, [part.spread.p50, part.spread.p99].map(figure));
                writeln!(
                    f,
                    "    {p50} s and {p99} s to the {count} with {ends} end that entered there"
                )?;
            }
        }
        for [measure, value, limit, holds] in self.rows() {
            writeln!(f, "{}", format!("  {measure:<24}{value:>9}  {limit:<9}{holds}").trim_end())?;
        }
        for (measure, cases) in &self.cases {
            if !self.expected.contains_key(measure) && *measure != Measure::ConflictingSegments {
                writeln!(f, "{measure} has no limit here, and is not 0{}", plain(&a_few(cases)))?;
            }
        }
        for reason in &self.reasons {
            writeln!(f, "{}", plain(reason))?;
        }
        write!(f, "{}", format!("{} {}", plain(&self.name), self.verdict).trim_start())
    }
}

/// `text` without the characters that would steer a terminal. It may quote the node or a file.
fn plain(text: &str) -> String {
    text.replace(|c: char| c.is_control() && c != '\n', "\u{fffd}")
}
