//! `picket members`: who the cluster's machines are, and the commands that change them.

mod changing;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use picket_config::{Config, ConfigArg, Machine, MemberId, Members};
use picket_kv::{Address, Roster};

use self::changing::Changer;

/// Show the cluster's machines, or change them while the node runs
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Go from three members to five, with which the node survives any two failures at once
    ///
    /// It writes the arbiters' folders, waits until `picket store` runs on both, and adds them. If it is
    /// interrupted, run it again.
    AddArbiters {
        /// The addresses or DNS names of the two new machines
        #[arg(value_name = "ADDRESS4,ADDRESS5", value_delimiter = ',', required = true)]
        addresses: Vec<Address>,
        /// Their zones
        #[arg(long, value_name = "NAME4,NAME5", value_delimiter = ',')]
        zones: Vec<String>,
        #[command(flatten)]
        issuing: Issuing,
    },
    /// Go back to three members. It also undoes an addition that is unfinished
    RemoveArbiters,
    /// Give a host's or an arbiter's place to a new machine, whether or not the old one runs
    ///
    /// It writes the new machine's folder, waits until `picket store` runs there, and makes the change. The
    /// old machine can then never take part again. If it is interrupted, run it again.
    Replace {
        /// Such as host-2 or arbiter-4
        #[arg(value_parser = member)]
        member: MemberId,
        /// The new machine's address or DNS name
        address: Address,
        /// Its zone
        #[arg(long, value_name = "NAME")]
        zone: Option<String>,
        #[command(flatten)]
        issuing: Issuing,
    },
}

#[derive(clap::Args)]
struct Issuing {
    /// The ca.key that `picket init` wrote
    #[arg(long, value_name = "FILE")]
    authority_key: PathBuf,
    /// The folder in which to make one for each new machine
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

fn member(text: &str) -> Result<MemberId, &'static str> {
    let is_named =
        |id: &MemberId| [id.to_string(), u8::from(*id).to_string()].contains(&text.into());
    Members::FIVE
        .iter()
        .find(is_named)
        .ok_or("a member is host-1, host-2, host-3, arbiter-4 or arbiter-5")
}

pub fn run(args: Args) -> Result<()> {
    let config = args.config.load()?;
    let changer = Changer::new(&config)?;
    match args.command {
        None => return show(&config, &changer, args.json),
        Some(Command::AddArbiters { addresses, zones, issuing }) => {
            ensure!(
                addresses.len() == 2,
                "give two addresses, since a store has three members or five"
            );
            ensure!(
                matches!(zones.len(), 0 | 2),
                "--zones needs a name for each of the two arbiters"
            );
            let machine = |index: usize| {
                Machine::new(MemberId::ARBITERS[index], addresses[index].clone(), zones.get(index))
            };
            changer.bring_in(&[0, 1].map(machine), &issuing)?;
        }
        Some(Command::RemoveArbiters) => changer.remove_arbiters()?,
        Some(Command::Replace { member, address, zone, issuing }) => {
            changer.bring_in(&[Machine::new(member, address, zone.as_ref())], &issuing)?;
        }
    }
    describe_layout(&config);
    Ok(())
}

/// Fails while a change is unfinished, so that a script can wait on it.
fn show(config: &Config, changer: &Changer, json: bool) -> Result<()> {
    let reports = changer.survey();
    let machines = config.cluster.machines();
    let rows = machines.iter().zip(&reports).map(|(Machine { id, address, zone }, (_, report))| {
        let state = report.as_ref().map_or("unreachable".into(), ToString::to_string);
        [id.to_string(), address.to_string(), zone.unwrap_or_default(), state]
    });
    if json {
        let row = |[member, address, zone, store]: [String; 4]| serde_json::json!({ "member": member, "address": address, "zone": zone, "store": store });
        println!("{:#}", serde_json::Value::from_iter(rows.map(row)));
    } else {
        let titles = ["MEMBER", "ADDRESS", "ZONE", "STORE"].map(String::from);
        let rows = Vec::from_iter([titles].into_iter().chain(rows));
        let [first, second, third] = [0, 1, 2]
            .map(|column| rows.iter().map(|row| row[column].chars().count()).fold(0, usize::max));
        for [member, address, zone, store] in &rows {
            println!("{member:first$}  {address:second$}  {zone:third$}  {store}");
        }
        describe_layout(config);
    }
    // A follower learns late that a step has committed, so any member's word for it is enough.
    let roster: Roster = machines.roster();
    let mut logged = reports.iter().flat_map(|(_, report)| report).map(|it| it.logged_version);
    ensure!(
        logged.all(|version| version <= roster.voters.version),
        "a change of members has begun, and has yet to commit; see `picket store status`"
    );
    roster.unfinished().map_or(Ok(()), |change| Err(anyhow::anyhow!(change)))
}

fn describe_layout(config: &Config) {
    let machines = config.cluster.machines();
    println!("{}", machines.survives());
    machines.warning().inspect(|warning| println!("Warning: {warning}."));
}
