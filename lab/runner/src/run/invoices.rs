//! Lets a transcript's client have peers give and pay invoices. `docs/internals/lab.md` has the lines.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use picket_peers::{ChannelIndex, Swarm};

use super::Clock;
use crate::Seconds;

const POLL_PERIOD: Duration = Duration::from_millis(10);

/// Answers one line on each connection. The listener must not block.
pub fn serve(listener: UnixListener, swarm: &Swarm, clock: Clock, until: Seconds) {
    while clock.now() < until {
        match listener.accept() {
            Ok((mut stream, _)) => {
                let reply = answer(&stream, swarm).unwrap_or_else(|why| format!("error: {why}"));
                writeln!(stream, "{reply}").ok();
            }
            Err(_) => sleep(POLL_PERIOD),
        }
    }
}

fn answer(stream: &UnixStream, swarm: &Swarm) -> Result<String> {
    let mut line = String::new();
    stream.set_read_timeout(Some(Duration::from_secs(5)))?;
    BufReader::new(stream).read_line(&mut line)?;
    let [verb, channel, what] = line.split_whitespace().collect::<Vec<_>>()[..] else {
        bail!("expected three words");
    };
    let channel = ChannelIndex(channel.parse()?);
    swarm.channel(channel).ok_or_else(|| anyhow!("there is no such channel"))?;
    match verb {
        "invoice" | "unpayable" => {
            let invoice = swarm.invoice(channel, what.parse()?, verb == "invoice")?;
            Ok(format!("{} {invoice}", invoice.payment_hash()))
        }
        "pay" => {
            swarm.pay_invoice(channel, what.parse().map_err(|why| anyhow!("{why}"))?)?;
            Ok("offered".into())
        }
        _ => bail!("expected invoice, unpayable or pay"),
    }
}
