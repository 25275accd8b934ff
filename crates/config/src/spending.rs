//! The spending policy that `picket init` writes, from its flags or from the operator's answers.

use std::fmt::Display;
use std::io::{BufRead, Write};
use std::str::FromStr;

use anyhow::{Result, ensure};
use bitcoin::Address;
use bitcoin::address::NetworkUnchecked;
use picket_spending::{Key, Policy};

use crate::Network;

/// Beside the hosts' folders, and in none of them.
pub(crate) const KEY_FILE: &str = "spending.key";

/// The flags of `picket init` for that policy.
#[derive(Clone, Default, clap::Args)]
pub struct SpendingArgs {
    /// The most that tokens may spend in 144 blocks on payments, pushes, fees and signed PSBTs
    #[arg(long, value_name = "SAT", value_parser = parse_sat)]
    pub spending_limit: Option<u64>,
    /// With that limit, the only addresses to which withdrawals, closes and splices may pay
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',', requires = "spending_limit")]
    pub spending_addresses: Vec<Address<NetworkUnchecked>>,
    /// Go without on mainnet: a stolen admin token can then empty the node
    #[arg(long, conflicts_with = "spending_limit")]
    pub no_spending_policy: bool,
}

/// Reads an amount, which may have `_` between its digits as in `picket.toml`.
pub fn parse_sat(text: &str) -> Result<u64, &'static str> {
    text.replace('_', "").parse().map_err(|_| "that is not a whole number of satoshis")
}

impl SpendingArgs {
    /// Whether the operator has yet to choose.
    pub(crate) fn is_open(&self, network: Network) -> bool {
        network == Network::Mainnet && self.spending_limit.is_none() && !self.no_spending_policy
    }

    /// The policy, and its new key.
    pub(crate) fn policy(&self, network: Network) -> Result<Option<(Policy, Key)>> {
        ensure!(
            !self.is_open(network),
            "mainnet needs a spending policy, so that a stolen token cannot empty the node. Give \
             --spending-limit SAT and --spending-addresses ADDRESS,..., or go without with \
             --no-spending-policy"
        );
        let Some(limit_sat) = self.spending_limit else { return Ok(None) };
        let (key, addresses) = (Key::generate(), self.spending_addresses.iter().cloned().collect());
        let policy = Policy { addresses, key: Some(key.public()), ..Policy::new(limit_sat) };
        policy.check(network.bitcoin())?;
        Ok(Some((policy, key)))
    }

    /// Asks until each answer is good.
    pub(crate) fn ask(network: Network, input: impl BufRead, output: impl Write) -> Result<Self> {
        let mut dialogue = Dialogue { input, output };
        let limit = "A spending policy keeps a stolen token from emptying the node.\nHow many sat \
                     may payments, pushes and fees take in 144 blocks? `none` sets no policy";
        let read_limit = |text: &str| (text != "none").then(|| parse_sat(text)).transpose();
        let Some(limit_sat) = dialogue.ask(limit, read_limit)? else {
            return Ok(Self { no_spending_policy: true, ..Self::default() });
        };
        let read_address = |text: &str| {
            let address = Address::from_str(text).ok();
            let address = address.filter(|it| it.is_valid_for_network(network.bitcoin()));
            address.ok_or(format!("{text:?} is not an address on {network}"))
        };
        let read_all = |text: &str| {
            text.split([',', ' ']).filter(|it| !it.is_empty()).map(read_address).collect()
        };
        let addresses =
            "To which addresses may withdrawals, closes and splices pay? There may be none";
        let spending_addresses = dialogue.ask(addresses, read_all)?;
        Ok(Self { spending_limit: Some(limit_sat), spending_addresses, ..Self::default() })
    }
}

struct Dialogue<I, O> {
    input: I,
    output: O,
}

impl<I: BufRead, O: Write> Dialogue<I, O> {
    fn ask<T, E: Display>(&mut self, what: &str, read: impl Fn(&str) -> Result<T, E>) -> Result<T> {
        loop {
            write!(self.output, "{what}: ").and_then(|()| self.output.flush())?;
            let mut line = String::new();
            ensure!(
                self.input.read_line(&mut line)? > 0,
                "there was no answer; nothing was written"
            );
            match read(line.trim()) {
                Ok(answer) => return Ok(answer),
                Err(why) => writeln!(self.output, "{why}")?,
            }
        }
    }
}

/// The table for `picket.toml`.
pub(crate) fn render(policy: &Policy) -> String {
    format!(
        "\n[spending]\n# The first spending policy. Once the cluster has run, change it with `picket \
         spending set`.\n{}",
        toml::to_string(policy).expect("it is a table")
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_operator_is_asked_again_after_a_bad_answer_and_silence_is_no_answer() {
        let ask = |typed: &str| SpendingArgs::ask(Network::Mainnet, typed.as_bytes(), Vec::new());
        let [ours, other] = [bitcoin::Network::Bitcoin, bitcoin::Network::Regtest]
            .map(|network| Address::p2wsh(bitcoin::Script::new(), network));
        let args = ask(&format!("\n1 BTC\n2_000\r\n{other}\n{ours}, {ours}\n")).unwrap();
        let (policy, key) = args.policy(Network::Mainnet).unwrap().unwrap();
        assert_eq!((policy.limit_sat, policy.key), (2_000, Some(key.public())));
        assert_eq!(policy.addresses, [ours.into_unchecked()].into());
        assert!(ask("none\n").unwrap().policy(Network::Mainnet).unwrap().is_none());
        assert!(ask("").is_err() && ask("5\n").is_err());
    }
}
