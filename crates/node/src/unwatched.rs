//! What is at risk on the chain while no instance is active.

use picket_api::Unwatched;
use picket_onchain::deadlines::start_by;
use picket_router::Link;
use picket_router::own::Book;

pub fn count<'a>(links: impl Iterator<Item = &'a Link>, own: &Book) -> Unwatched {
    let deadline = own.invoices.values().filter_map(|it| it.held_until()).min();
    links.map(of_link).fold(Unwatched { deadline, ..Default::default() }, add)
}

pub fn add(one: Unwatched, other: Unwatched) -> Unwatched {
    Unwatched {
        htlcs: one.htlcs + other.htlcs,
        incoming: one.incoming + other.incoming,
        outgoing: one.outgoing + other.outgoing,
        deadline: one.deadline.into_iter().chain(other.deadline).min(),
        closing_channels: one.closing_channels + other.closing_channels,
    }
}

fn of_link(link: &Link) -> Unwatched {
    let channel = &link.channel;
    if channel.is_closed() {
        return Unwatched { closing_channels: link.is_unswept().into(), ..Default::default() };
    }
    Unwatched {
        htlcs: (channel.incoming().len() + channel.outgoing().len()) as u64,
        incoming: channel.incoming().map(|htlc| htlc.amount).sum(),
        outgoing: channel.outgoing().map(|htlc| htlc.amount).sum(),
        deadline: start_by(channel),
        closing_channels: 0,
    }
}
