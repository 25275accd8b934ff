//! The report as one self-contained page, with rate and waits plotted and the faults marked.

use maud::{DOCTYPE, PreEscaped, html};

use super::plot::Plot;
use super::totals::Second;
use super::{Report, bars, figure};

const STYLE: &str = "body{font:16px/1.5 system-ui,sans-serif;max-width:62rem;margin:2rem auto;\
    padding:0 1rem;color:#222}svg{width:100%;height:auto}table{border-collapse:collapse}\
    td,th{padding:.2rem .8rem;border-bottom:1px solid #ddd;text-align:left}\
    .passed,.ok{color:#007a4d}.failed,.FAILED,.invalid,.not_run{color:#b3261e}";

pub fn render(report: &Report) -> anyhow::Result<String> {
    let plots = [rates(report).to_svg()?, waits(report).to_svg()?];
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width";
            title { (report.name) " " (report.verdict) }
            style { (PreEscaped(STYLE)) (PreEscaped(bars::STYLE)) }
            h1 { (report.name) " " span class=(report.verdict) { (report.verdict) } }
            p { (report.about) }
            ul { @for reason in &report.reasons { li { (reason) } } }
            @if !report.timeline.is_empty() {
                @for plot in &plots { (PreEscaped(plot)) }
            }
            @if !report.faults.is_empty() {
                h2 { "Faults" }
                table {
                    tr {
                        th {} th { "At (s)" } th { "Fault" } th { "In flight" } th { "Outage (s)" }
                        th { "First forward (s)" } th { "99% of channels (s)" } th { "Failed" }
                    }
                    @for (index, fault) in report.faults.iter().enumerate() {
                        tr {
                            td { (index + 1) } td { (fault.asked.at_s) } td { (fault.description) }
                            td { (fault.updates_in_flight) } td { (figure(fault.outage_s)) }
                            td { (figure(fault.first_forward_s)) }
                            td { (figure(fault.resume_p99_s)) } td { (fault.failed_by_node) }
                        }
                    }
                }
            }
            @if !report.timeline.is_empty() {
                h2 { "Where the time went" }
                h3 { "The whole run" }
                (bars::spending(&report.run.time_spent))
            }
            @for (index, fault) in report.faults.iter().enumerate() {
                @let added = &fault.payments_added_wait_s;
                h3 { "Fault " (index + 1) ": " (fault.description) }
                p {
                    "It caught " (added.sampled) " payments, and added " (figure(added.spread.p50))
                    " s at p50 and " (figure(added.spread.p99)) " s at p99. It ended "
                    (fault.connections_ended) " connections"
                    @if let Some(share) = fault.payments_on_ended_connections_share {
                        ", which carried " (format!("{:.0}", 100.0 * share)) "% of those payments"
                    }
                    ". The slowest below are those to which it added most."
                }
                (bars::phases(&fault.phases))
                (bars::spending(&fault.time_spent))
            }
            h2 { "Measured" }
            table {
                @for [measure, value, limit, holds] in report.rows() {
                    tr { td { code { (measure) } } td { (value) } td { (limit) } td class=(holds) { (holds) } }
                }
            }
            ul { @for note in &report.notes { li { (note) } } }
        }
    };
    Ok(page.into_string())
}

type Line = (&'static str, fn(&Second) -> Option<f64>);

fn rates(report: &Report) -> Plot {
    let lines: [Line; 2] =
        [("attempted", |s| Some(s.attempted as f64)), ("completed", |s| Some(s.completed as f64))];
    Plot { title: "Payments".into(), y_label: "a second", ..over_time(report, &lines) }
}

fn waits(report: &Report) -> Plot {
    let lines: [Line; 2] = [("median", |s| s.wait_ms.p50), ("99%", |s| s.wait_ms.p99)];
    let title = "The payer's wait, less the receiver's hold".into();
    Plot { title, y_label: "ms", logarithmic: true, ..over_time(report, &lines) }
}

fn over_time(report: &Report, lines: &[Line]) -> Plot {
    let lines = lines.iter().map(|(name, value)| {
        let seconds = report.timeline.iter().enumerate();
        (
            name.to_string(),
            seconds.filter_map(|(at, s)| Some((at as f64 + 0.5, value(s)?))).collect(),
        )
    });
    let marks = report.faults.iter().enumerate().map(|(index, fault)| {
        (format!("fault {}", index + 1), fault.struck_s..fault.undone_s.unwrap_or(fault.struck_s))
    });
    Plot { x_label: "seconds", lines: lines.collect(), marks: marks.collect(), ..Plot::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn others_text_stays_text() {
        let report = Report::not_run(&anyhow::anyhow!("<script>\u{1b}[2J"));
        assert!(render(&report).unwrap().contains("&lt;script&gt;"));
        assert!(!report.to_string().contains('\u{1b}'));
    }
}
