//! `picket init`: a new cluster's seed, certificates, tokens and configuration files.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, IsTerminal, Write};
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, chown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use percent_encoding::percent_decode_str;
use picket_channel::text;
use picket_kv::{Address, Machine, MemberId, Seat};
use url::Url;

use crate::certificates::Authority;
use crate::file::Document;
use crate::names::{of_arbiter, of_host};
use crate::sealed::{CREDENTIAL, KEY_FILES, Seal};
use crate::{
    ApiName, Config, FORMAT, Files, FloatingAddress, HostId, Network, Risk, Secret, SpendingArgs,
    risks, spending,
};

const MOVING_IN: &str = "# The node's id comes from LND. Do not change it.\nmoving_in = true\n";

/// Write the configuration, certificates, tokens and seed of a new cluster's machines
#[derive(Clone, clap::Args)]
pub struct Args {
    /// The folder in which to make one for each machine
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// The three hosts' own addresses or DNS names
    #[arg(long, value_name = "ADDRESS1,ADDRESS2,ADDRESS3", value_delimiter = ',', required = true)]
    pub hosts: Vec<Address>,
    /// The addresses or DNS names of two arbiters, with which the node survives any two failures at once
    #[arg(long, value_name = "ADDRESS4,ADDRESS5", value_delimiter = ',')]
    pub arbiters: Vec<Address>,
    /// The zone of each host, and then of each arbiter. Machines of one zone may fail together
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub zones: Vec<String>,
    /// An unused address on the hosts' network, which follows the active instance
    #[arg(long, value_name = "IP/PREFIX")]
    pub floating_address: Option<FloatingAddress>,
    /// Go without: LDK and LND peers can then lock a successor out for 10 to 90 s
    #[arg(long, conflicts_with = "floating_address")]
    pub no_floating_address: bool,
    /// The layout in a routed network.
    #[command(flatten)]
    pub entry: crate::EntryArgs,
    /// Further DNS names or addresses by which clients call the API, such as a balancer's
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub api_names: Vec<ApiName>,
    /// mainnet, regtest, signet, testnet or testnet4
    #[arg(long)]
    pub network: Network,
    /// bitcoind's JSON-RPC, as http://user:password@IP:PORT; repeat for more. `-` reads them from standard input
    #[arg(long, value_name = "URL", required = true, env = "PICKET_CHAIN", hide_env_values = true)]
    pub chain: Vec<String>,
    /// The certificates, in PEM, that vouch for each --chain that starts with https://
    #[arg(long, value_name = "FILE")]
    pub chain_ca: Option<PathBuf>,
    /// Each machine's data folder. A relative path starts from its picket.toml, and {host} becomes its number
    #[arg(long, value_name = "PATH", default_value = "/var/lib/picket")]
    pub data_dir: String,
    /// The name announced to the network
    #[arg(long, default_value = "picket")]
    pub alias: String,
    /// Wait for an LND node to move in, with its id and its channels: see `picket import`
    #[arg(long)]
    pub moving_in: bool,
    /// Encrypt the seed, as mainnet always does. The hosts get the key as a systemd credential
    #[arg(long)]
    pub seal: bool,
    /// The same, but the hosts get the key from this program, which prints it
    #[arg(long, value_name = "PROGRAM")]
    pub unseal_command: Option<String>,
    /// Accept these risks on mainnet, which otherwise refuses them
    #[arg(long, value_name = "RISK,...", value_delimiter = ',')]
    pub waive: Vec<Risk>,
    /// The spending policy, for which mainnet otherwise asks.
    #[command(flatten)]
    pub spending: SpendingArgs,
}

impl Args {
    /// A regtest cluster with no floating address, each host's data beside its configuration.
    pub fn regtest(out: &Path, hosts: [IpAddr; 3], chain: &str) -> Args {
        Args {
            out: out.to_owned(),
            hosts: hosts.map(Address::Ip).to_vec(),
            arbiters: Vec::new(),
            zones: Vec::new(),
            floating_address: None,
            no_floating_address: true,
            entry: Default::default(),
            api_names: Vec::new(),
            network: Network::Regtest,
            chain: vec![chain.to_owned()],
            chain_ca: None,
            data_dir: "data".into(),
            alias: "picket".into(),
            moving_in: false,
            seal: false,
            unseal_command: None,
            waive: Vec::new(),
            spending: SpendingArgs { no_spending_policy: true, ..Default::default() },
        }
    }

    fn seals(&self) -> bool {
        self.seal || self.unseal_command.is_some() || self.network == Network::Mainnet
    }

    fn folder(&self, id: MemberId) -> PathBuf {
        self.out.join(id.to_string())
    }
}

/// Writes the files and says what to do next.
pub fn run(mut args: Args) -> Result<()> {
    if args.spending.is_open(args.network) && io::stdin().is_terminal() {
        args.spending = SpendingArgs::ask(args.network, io::stdin().lock(), io::stderr())?;
    }
    let configs = write(&args)?;
    println!(
        "Wrote cluster {}. Copy each folder to /etc/picket on its machine:",
        configs[0].cluster.id
    );
    let machines = configs[0].cluster.machines();
    for Machine { id, address, zone } in machines.iter() {
        let zone = zone.as_ref().map(|zone| format!(" in {zone}")).unwrap_or_default();
        println!("  {}  ->  {address}{zone}", args.folder(id).display());
    }
    println!("On each host, run `picket store init` once, then `picket store` and `picket node`.");
    if !args.arbiters.is_empty() {
        println!("On each arbiter, run `picket store init` once, then `picket store`.");
    }
    println!("Keep {} offline: its seed controls the node's money.", args.out.display());
    if configs[0].spending.is_some() {
        let key = args.out.join(spending::KEY_FILE);
        println!("{} loosens the spending policy. Never put it on a host.", key.display());
    }
    if args.seals() {
        let [unseal, recovery, _] = KEY_FILES.map(|name| args.out.join(name).display().to_string());
        match &args.unseal_command {
            Some(program) => println!("On each host, {program} must print {unseal}."),
            None => println!("Give each host {unseal} as the systemd credential {CREDENTIAL}."),
        }
        println!(
            "The node takes no funds until you have checked the offline copy:\n  \
             picket seed check --config {} --key {recovery}",
            args.folder(configs[0].host.into()).join("picket.toml").display()
        );
    }
    println!("{}", machines.survives());
    if args.arbiters.is_empty() {
        println!(
            "Two hosts that lose power together stop the node, and put every channel in doubt. With \
             --arbiters they would not."
        );
    }
    if let Some(warning) = machines.warning() {
        println!("Warning: {warning}.");
    }
    Ok(())
}

/// Writes the files, never over existing ones, and returns each host's configuration.
pub fn write(args: &Args) -> Result<[Config; 3]> {
    ensure!(
        args.floating_address.is_some() || args.no_floating_address || args.entry.entry.is_some(),
        "give --floating-address IP/PREFIX, or --entry in a cloud, or waive both with \
         --no-floating-address: without one, \
         LDK and LND peers can lock a successor out for 10 to 90 s after a host goes silent"
    );
    text::check(&args.alias, text::is_writable).map_err(|it| anyhow!("--alias has {it}"))?;
    let seed = Secret(rand::random::<[u8; 32]>());
    let id = seed.cluster_id();
    let (chain, mut shared) = split_chain_credentials(&args.chain, args.chain_ca.as_deref())?;
    let settings = HostId::ALL.map(|host| render(args, host, &id, &chain));
    let first = args.folder(HostId::ALL[0].into()).join("picket.toml");
    let config = Document::new(settings[0].as_bytes(), &first)
        .and_then(|document| Config::parse(&document))
        .context("these flags give an invalid configuration")?;
    risks::ensure_waived(&config.risks(risks::lacks_generation_id()), &args.waive)?;
    let policy = args.spending.policy(args.network)?;
    let table = policy.as_ref().map(|(policy, _)| spending::render(policy)).unwrap_or_default();
    let (cluster, settings) = (config.cluster, settings.map(|text| text + &table));
    let keys @ [authority_key, spending_key] =
        &["ca.key", spending::KEY_FILE].map(|name| args.out.join(name));
    for path in cluster.machines().iter().map(|it| args.folder(it.id)).chain(keys.clone()) {
        ensure!(
            !path.exists(),
            "{} exists, and may hold a node's keys; give another --out",
            path.display()
        );
    }

    let names = Files::default();
    let authority = Authority::generate(&id)?;
    let root = authority.identity()?;
    let seed = match args.seals() {
        true => Seal::generate(&args.out)?.close(&seed)?,
        false => hex::encode(seed.expose()),
    };
    shared.extend([
        (names.seed, seed),
        (names.admin_token, new_token()),
        (names.readonly_token, new_token()),
        (names.ca_certificate.clone(), root.certificate.clone()),
    ]);
    let waivers = String::from_iter(args.waive.iter().map(|risk| risk.name() + "\n"));
    shared.extend((!waivers.is_empty()).then(|| (risks::WAIVERS.into(), waivers)));
    write_private(authority_key, &root.key)?;
    policy.iter().try_for_each(|(_, key)| write_private(spending_key, key.text()))?;
    let write_machine = |id, certified, settings: &str, given: &[(PathBuf, String)]| {
        let (folder, own) = (args.folder(id), authority.issue(id, certified)?);
        for (name, text) in given {
            write_private(&folder.join(name), text)?;
        }
        write_private(&folder.join(&names.certificate), &own.certificate)?;
        write_private(&folder.join(&names.key), &own.key)?;
        let path = folder.join("picket.toml");
        write_private(&path, settings).and(Ok(path))
    };
    let (mut configs, seats) = (Vec::new(), cluster.machines().roster().seats);
    for (host, settings) in HostId::ALL.into_iter().zip(settings) {
        let certified = of_host(&seats[host.index()], &cluster);
        configs.push(Config::load(&write_machine(host.into(), certified, &settings, &shared)?)?);
    }
    let public = [(names.ca_certificate, root.certificate)];
    for seat @ Seat { machine: Machine { id: arbiter, .. }, .. } in &seats[configs.len()..] {
        let data_dir = args.data_dir.replace("{host}", &u8::from(*arbiter).to_string());
        let settings = render_arbiter(*arbiter, &data_dir, &id, &render_machines(args));
        write_machine(*arbiter, of_arbiter(seat), &settings, &public)?;
    }
    Ok(configs.try_into().expect("one for each of three hosts"))
}

/// The `[[chain]]` tables, and the files that take the passwords out of them.
pub(crate) fn split_chain_credentials(
    urls: &[String],
    ca: Option<&Path>,
) -> Result<(String, Vec<(PathBuf, String)>)> {
    let mut tables = String::new();
    let mut files = Vec::new();
    let piped = urls.iter().any(|it| it == "-").then(|| std::io::read_to_string(std::io::stdin()));
    let piped = piped.transpose().context("cannot read --chain from standard input")?;
    let given = urls.iter().map(String::as_str).filter(|it| *it != "-");
    for (number, url) in (1..).zip(given.chain(piped.iter().flat_map(|it| it.split_whitespace()))) {
        let mut url =
            Url::parse(url).context("--chain must be like http://user:password@IP:PORT")?;
        let credentials = url.password().map(|password| format!("{}:{password}", url.username()));
        if credentials.is_some() {
            url.set_password(None).and(url.set_username("")).expect("it had credentials");
        }
        tables += &format!("[[chain]]\nurl = {}\n", quoted(url.as_str()));
        if let Some(ca) = ca.filter(|_| url.scheme() == "https") {
            // A proxy's file may hold its key too.
            let certificates = crate::secrets::read_authorities("--chain-ca", ca)?;
            let blocks = certificates.iter().map(|it| pem::Pem::new("CERTIFICATE", it.to_vec()));
            let name = format!("chain-{number}.ca.pem");
            tables += &format!("ca_file = {}\n", quoted(&name));
            files.push((name.into(), pem::encode_many(&Vec::from_iter(blocks))));
        }
        if let Some(credentials) = credentials {
            let name = format!("chain-{number}.credentials");
            tables += &format!("credentials_file = {}\n", quoted(&name));
            files.push((name.into(), percent_decode_str(&credentials).decode_utf8()?.into_owned()));
        }
    }
    ensure!(
        ca.is_none() || tables.contains("\nca_file"),
        "--chain-ca needs a --chain with https://"
    );
    Ok((tables, files))
}

fn render(args: &Args, host: HostId, id: &str, chain: &str) -> String {
    let number = u8::from(host).to_string();
    format!(
        include_str!("picket.template.toml"),
        format = FORMAT,
        host = number,
        network = args.network,
        data_dir = quoted(&args.data_dir.replace("{host}", &number)),
        id = id,
        moving_in = if args.moving_in { MOVING_IN } else { "" },
        machines = render_machines(args),
        floating_address = args.floating_address.map_or("none".into(), |at| at.to_string()),
        api_names = list("api_names", args.api_names.iter().map(|name| &name.0)),
        entry = args.entry.render(),
        chain = chain,
        alias = quoted(&args.alias),
        unseal_command = list("unseal_command", &args.unseal_command),
    )
}

pub(crate) fn render_arbiter(
    arbiter: MemberId,
    data_dir: &str,
    id: &str,
    machines: &str,
) -> String {
    format!(
        include_str!("arbiter.template.toml"),
        format = FORMAT,
        arbiter = u8::from(arbiter),
        data_dir = quoted(data_dir),
        id = id,
        machines = machines,
    )
}

fn render_machines(args: &Args) -> String {
    [
        "# The machines when this file was written. `picket members` changes them, with no edit here.",
        "# Each host's own address or DNS name. Every listener binds to it.",
        &list("hosts", &args.hosts),
        "# The arbiters' own addresses or DNS names.",
        &list("arbiters", &args.arbiters),
        "# The zone of each host, and then of each arbiter. Machines of one zone may fail together.",
        &list("zones", &args.zones),
    ]
    .join("\n")
}

/// A setting that is a list, which is commented out if it is empty.
fn list(key: &str, items: impl IntoIterator<Item = impl ToString>) -> String {
    let items = Vec::from_iter(items.into_iter().map(|item| quoted(item.to_string().trim())));
    format!("{}{key} = [{}]", if items.is_empty() { "#" } else { "" }, items.join(", "))
}

pub(crate) fn quoted(text: &str) -> String {
    toml::Value::from(text).to_string()
}

/// The text of a new API token.
pub fn new_token() -> String {
    hex::encode(rand::random::<[u8; 32]>())
}

/// Writes and syncs a new file that only its owner can read.
pub fn write_private(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let write = || {
        let folder = path.parent().expect("a file has a folder");
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(contents.as_ref())?;
        file.sync_all()?;
        fs::File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Gives `draft` the owner of the file that it will replace, or of that file's folder if there is
/// none. The services could not read what root has written.
pub fn take_owner(draft: &Path, replaced: &Path) -> Result<()> {
    let folder = replaced.parent().expect("a file has a folder");
    let like = fs::metadata(replaced).or_else(|_| fs::metadata(folder))?;
    // Only root can give a file away, and a file of root's is no model.
    if fs::metadata(draft)?.uid() == 0 && like.uid() != 0 {
        chown(draft, Some(like.uid()), Some(like.gid()))
            .with_context(|| format!("cannot keep the owner of {}", replaced.display()))?;
    }
    Ok(())
}
