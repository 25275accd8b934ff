//! Writes what the peers see into the record.

use picket_peers::{ClosureKind, Event, Observation, Step};

use super::Clock;
use crate::record::{Connection, Payment, Record};
use crate::units::Span;
use crate::{Part, Seconds};

/// Records `seen`, and returns the payment that it ended, if any.
pub fn write(record: &mut Record, seen: Observation, clock: Clock) -> Option<usize> {
    let at = clock.seconds(seen.at);
    let connections = &mut record.connections[seen.peer.0];
    match seen.event {
        Event::Payment(id, step) => {
            let id = (id.0 ^ Part::salt(record.workload.part)) as usize;
            let was_open = record.payments[id].ended.is_none();
            take_step(&mut record.payments[id], step, at, clock);
            return (was_open && record.payments[id].ended.is_some()).then_some(id);
        }
        Event::Connected { dialed, .. } => connections.push(Connection {
            used: Span::new(at, f64::INFINITY),
            dialed_by_peer: dialed,
            end: None,
        }),
        Event::Disconnected { cause, .. } => {
            let connection = connections.last_mut()?;
            connection.used.until = at;
            connection.end = Some(cause);
        }
        Event::ChannelClosed(channel, closure) if closure.kind != ClosureKind::Cheat => {
            // A channel that a client had the node open is the client's to judge.
            if channel.0 < record.population.channels.len() {
                record.closes.push((at, channel.0));
            }
            record.notes.push(format!("at {at:.2} s, channel {} closed: {closure:?}", channel.0));
        }
        Event::CheatPunished(channel) => {
            record.cheats.iter_mut().find(|cheat| cheat.channel == channel.0)?.punished = Some(at);
        }
        _ => {}
    }
    None
}

fn take_step(payment: &mut Payment, step: Step, at: Seconds, clock: Clock) {
    match step {
        Step::Started => payment.started = Some(at),
        Step::Offered { .. } => payment.offered = Some(at),
        Step::LockedIn => payment.accepted = Some(at),
        Step::Arrived { channel, last_round, .. } => {
            // BOLT 4 lets a node use any of its channels with the next peer.
            payment.route.to = channel.0;
            payment.arrived.get_or_insert(at);
            payment.last_round = last_round
                .map(|(from, until)| Span::new(clock.seconds(from), clock.seconds(until)));
            payment.forwards += 1;
        }
        Step::Held => payment.held = Some(at),
        Step::Answered { settled } => payment.answered = Some((at, settled)),
        Step::Ended(outcome) => payment.ended = Some((at, outcome)),
    }
}
