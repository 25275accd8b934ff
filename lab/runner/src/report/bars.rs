//! Where the time went, as bars in the page's tables.

use maud::{Markup, html};
use strum::IntoEnumIterator;

use super::phases::Phase;
use super::waits::{Spending, Wait, Waits};
use crate::Seconds;

pub const STYLE: &str = ".bars{width:100%;margin:1rem 0}.bars td,.bars th{white-space:nowrap}\
    .track{width:55%;position:relative}.track span{position:absolute}\
    .track i{position:absolute;top:50%;transform:translateY(-50%);background:#0072b2}\
    .scale{background:linear-gradient(90deg,#ddd 1px,transparent 0) 0/25% 100%}th.track span{top:.2rem}\
    .stack{display:flex;height:1.1rem}.key{display:flex;flex-wrap:wrap;gap:0 1rem;font-size:.9rem}\
    .key b{display:inline-block;width:.8rem;height:.8rem;margin-right:.3rem}";
/// One for each [`Wait`]: warm for what a fault brings, and cool for the ordinary stages.
const COLORS: [&str; 9] =
    ["#b3261e", "#e69f00", "#cc79a7", "#999", "#56b4e9", "#785ef0", "#222", "#009e73", "#0072b2"];

/// A dot at the median, a bar to the 90% and a line to the last, on a logarithmic scale.
pub fn phases(phases: &[Phase]) -> Markup {
    let place = |seconds: Option<Seconds>| {
        seconds.map_or(100.0, |it| 25.0 * (it.clamp(0.01, 100.0).log10() + 2.0))
    };
    let bar = |from, until, height: u8| {
        let (left, width) = (place(from), place(until) - place(from));
        html! { i style={ "left:" (left) "%;width:max(3px," (width) "%);height:" (height) "px" } {} }
    };
    html! {
        table.bars {
            tr {
                th { "Seconds after the fault" } th { "Count" } th { "50%" } th { "90%" } th { "Last" }
                th.track {
                    @for mark in [0.01, 0.1, 1.0, 10.0] {
                        span style={ "left:" (place(Some(mark))) "%" } { (mark) " s" }
                    }
                }
            }
            @for it in phases {
                tr {
                    td { (it.name) @if it.logged { " (node's log)" } } td { (it.count) }
                    @for time in [it.p50_s, it.p90_s, it.last_s] { td { (seconds(time)) } }
                    td.track.scale {
                        (bar(it.p50_s, it.last_s, 2)) (bar(it.p50_s, it.p90_s, 8)) (bar(it.p50_s, it.p50_s, 16))
                    }
                }
            }
        }
    }
}

pub fn spending(spending: &Spending) -> Markup {
    let groups =
        [("The quickest 90%", &spending.typical_s), ("The slowest 1%", &spending.slowest_s)];
    let slowest = spending.slowest.iter().take(5).map(|it| {
        let [from, to] = &it.classes;
        (format!("At {:.1} s, {from} to {to}", it.scheduled_s), &it.waits_s)
    });
    let rows = groups.into_iter().map(|(name, waits)| (name.to_owned(), waits)).chain(slowest);
    html! {
        table.bars {
            tr { th { "Payments" } th { "Whole wait (s)" } th.track { "Shares of that wait" } }
            @for (name, waits) in rows {
                tr { td { (name) } td { (seconds(Some(waits.values().sum()))) } td { (stack(waits)) } }
            }
        }
        div.key { @for wait in Wait::iter() { span { b style=(color(wait)) {} (wait) } } }
        p { (spending.work()) }
        ul { @for line in spending.limits() { li { (line) } } }
    }
}

fn stack(waits: &Waits) -> Markup {
    let whole: Seconds = waits.values().sum();
    html! {
        div.stack {
            @for (wait, time) in waits {
                div style={ (color(*wait)) ";width:" (100.0 * time / whole) "%" }
                    title={ (wait) ": " (seconds(Some(*time))) " s" } {}
            }
        }
    }
}

fn seconds(time: Option<Seconds>) -> String {
    time.map_or("never".into(), |it| format!("{it:.3}"))
}

fn color(wait: Wait) -> String {
    format!("background:{}", COLORS[wait as usize])
}
