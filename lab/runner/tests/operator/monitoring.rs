//! The shipped rules and dashboard, in a real Prometheus that is set up as the manual says.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Child, Command};
use std::time::{SystemTime, UNIX_EPOCH};

use picket_config::Config;
use picket_lab::Scenario;
use picket_peers::{ChannelIndex, Cheat, Outcome};
use picket_testbed::{Action, Fault, Host, Service, Target, host_address, isolated};
use regex::Regex;
use serde_json::Value;
use tempfile::TempDir;

use super::{get, picket, wait_for_standbys};

const MANUAL: &str = include_str!("../../../../docs/operating/monitoring.md");
const RULES: &str = include_str!("../../../../monitoring/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../monitoring/dashboard.json");
const ADDRESS: &str = "127.0.0.1:9090";

struct Prometheus<'a> {
    scenario: &'a Scenario,
    process: Child,
    began_s: u64,
    _folder: TempDir,
}

fn unix_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

impl<'a> Prometheus<'a> {
    fn start(scenario: &'a Scenario) -> Self {
        let recipe = MANUAL.split("```yaml\n").nth(1).and_then(|it| it.split("```").next());
        let mut settings = recipe.expect("the manual has the settings").to_owned();
        for (number, host) in (1..).zip(Host::ALL) {
            settings = settings
                .replace(&format!("192.0.2.{number}:"), &format!("{}:", host_address(host)));
        }
        settings += "global: { scrape_interval: 1s, evaluation_interval: 1s }\n";
        let config = Config::load(&scenario.testbed.config_path(Host::ALL[0])).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        fs::write(path("prometheus.yml"), settings).unwrap();
        fs::write(path("alerts.yml"), RULES).unwrap();
        fs::copy(&config.files.ca_certificate, path("ca.crt")).unwrap();
        fs::write(path("readonly.token"), config.readonly_token().unwrap().expose()).unwrap();
        let process = Command::new("prometheus")
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=warn"])
            .arg(format!("--web.listen-address={ADDRESS}"))
            .current_dir(&folder)
            .spawn()
            .expect("`make test-tools` installs Prometheus");
        Self { scenario, process, began_s: unix_s(), _folder: folder }
    }

    fn ask(&self, path: &str, query: &[(&str, &str)]) -> Value {
        let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
        let (agent, url) = (agent.new_agent(), format!("http://{ADDRESS}/api/v1/{path}"));
        let mut answer: Value = self.scenario.eventually("Prometheus", || {
            let mut answer = agent.get(&url).query_pairs(query.iter().copied()).call().ok()?;
            serde_json::from_str(&answer.body_mut().read_to_string().ok()?).ok()
        });
        assert_eq!(answer["status"], "success", "{query:?}: {answer}");
        answer["data"].take()
    }

    /// Whether `query` has had a value at any time.
    fn has_had(&self, query: &str) -> bool {
        let [start, end] = [self.began_s, unix_s()].map(|it| it.to_string());
        let range = [("query", query), ("start", &start), ("end", &end), ("step", "1")];
        self.ask("query_range", &range)["result"][0].is_object()
    }

    #[track_caller]
    fn wait_for(&self, query: &str) {
        self.scenario.eventually(query, || self.has_had(query).then_some(()));
    }

    /// Waits for an alert whose text has all of `words`. It may yet be waiting out its `for`.
    #[track_caller]
    fn wait_for_alert(&self, name: &str, words: &[&str]) {
        self.scenario.eventually(name, || {
            let alerts = self.ask("alerts", &[]);
            let alert = list(&alerts["alerts"]).find(|it| it["labels"]["alertname"] == name)?;
            let text = alert["annotations"].to_string();
            words.iter().all(|word| text.contains(word)).then_some(())
        });
    }

    /// The queries of the rules, as Prometheus has read them.
    fn rules(&self) -> Vec<String> {
        let answer = self.ask("rules", &[]);
        let rules = Vec::from_iter(list(&answer["groups"][0]["rules"]));
        assert_eq!(rules.len(), RULES.matches("- alert:").count());
        rules.iter().for_each(|rule| assert_eq!(rule["health"], "ok", "{rule}"));
        rules.iter().map(|rule| rule["query"].as_str().unwrap().to_owned()).collect()
    }
}

impl Drop for Prometheus<'_> {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

fn dashboard_queries() -> Vec<String> {
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let targets = list(&dashboard["panels"]).flat_map(|panel| list(&panel["targets"]));
    let queries = targets.map(|it| it["expr"].as_str().unwrap().replace("$__rate_interval", "1m"));
    let queries = Vec::from_iter(queries);
    assert_eq!(queries.len(), DASHBOARD.matches("\"expr\"").count());
    queries
}

fn freeze(scenario: &Scenario, hosts: [Host; 2]) {
    scenario.testbed.inject(&hosts.map(|it| Fault::new(Target::Host(it), Action::Freeze, 600.0)));
}

/// Waits until `picket LINE` fails on `host`, having said `words`, and returns all that it said.
#[track_caller]
fn wait_for_words(scenario: &Scenario, host: Host, line: &[&str], words: &str) -> String {
    scenario.eventually(words, || {
        let output = scenario.testbed.command(host, line).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (!output.status.success() && said.contains(words)).then_some(said)
    })
}

#[test]
fn every_rule_and_panel_has_data_through_a_takeover_a_cheat_and_a_lost_quorum() {
    isolated(|| {
        let scenario = &Scenario::with_peers(4);
        let prometheus = Prometheus::start(scenario);
        prometheus.wait_for("sum(up) == 6");
        prometheus.wait_for("picket_active_channels == 4 and picket_store_voting == 1");
        let held = scenario.hold(0, 1, 20_000);
        wait_for_standbys(scenario);
        scenario.take_over();
        prometheus
            .wait_for("picket_takeover_payments == 1 unless picket_takeover_wait_p50_seconds");
        scenario.swarm.release(held);
        assert_eq!(scenario.outcome(held), Outcome::Settled);
        prometheus.wait_for("picket_takeover_wait_p99_seconds > picket_last_outage_seconds");

        scenario.pay(2, 0, 3_000_000);
        assert_ne!(
            scenario.outcome(scenario.send(scenario.payment(1, 0, 3_000_000))),
            Outcome::Settled
        );
        prometheus.wait_for(
            "picket_forwards_settled_total == 2 and picket_forwards_failed_here_total == 1",
        );
        assert!(!prometheus.has_had("picket_takeover_payments_failed > 0"));
        let raised = "ALERTS{alertname=~'.*(Cheated|ForceClosed|QuorumLost|NearDeadline)'}";
        assert!(!prometheus.has_had(raised));

        let channel = ChannelIndex(2);
        let cheat = Cheat { channel, states_back: 1_000, with_htlcs: false, second_stage: false };
        scenario.chain.set_mining(false).unwrap();
        let cheat = scenario.swarm.cheat(cheat).unwrap().txid;
        scenario.eventually("the cheat", || scenario.chain.transaction(cheat).unwrap());
        let funding = scenario.swarm.channel(ChannelIndex(3)).unwrap().funding;
        picket(scenario, &format!("close --force {funding}"));
        scenario.eventually("the forced close", || scenario.chain.spender(funding).unwrap());
        scenario.chain.mine(1).unwrap();
        prometheus.wait_for_alert("PicketPeerCheated", &["Keep the node"]);
        prometheus.wait_for_alert("PicketChannelForceClosed", &["have 1 forced"]);
        prometheus.wait_for("picket_earned_day_sat > 0");
        // Either commitment may have confirmed. The peer's is swept at once, as the cheat is.
        prometheus.wait_for("picket_closing_sat + picket_wallet_unconfirmed_sat > 14990000");

        scenario.hold(0, 1, 500_000);
        wait_for_standbys(scenario);
        let [left, other] = scenario.testbed.active().others();
        freeze(scenario, [scenario.testbed.active(), other]);
        prometheus.wait_for_alert("PicketQuorumLost", &["2 HTLCs were pending. The nearest"]);
        let said = wait_for_words(scenario, left, &["store", "confirm"], " from now");
        assert!(
            said.contains("500000 sat out") && said.contains("nothing was confirmed"),
            "{said}"
        );
        let blocks = &Regex::new(r"(\d+) from now").unwrap().captures(&said).unwrap()[1];
        assert!(!prometheus.has_had("ALERTS{alertname='PicketOfflineNearDeadline'}"));
        scenario.chain.mine(blocks.parse::<u32>().unwrap() - 12).unwrap();
        prometheus.wait_for_alert("PicketOfflineNearDeadline", &["in 12 blocks"]);

        let names = Regex::new(r"\bpicket_\w+").unwrap();
        let known = prometheus.ask("label/__name__/values", &[]);
        let known = BTreeSet::from_iter(list(&known).flat_map(Value::as_str));
        for name in [RULES, DASHBOARD].into_iter().flat_map(|text| names.find_iter(text)) {
            assert!(known.contains(name.as_str()), "no series is called {}", name.as_str());
        }
        // With `bool` a comparison drops nothing, so only labels that do not match leave a rule empty.
        let comparison = Regex::new(" (==|[<>]=?) ").unwrap();
        let rules = prometheus.rules();
        rules
            .iter()
            .for_each(|rule| prometheus.wait_for(&comparison.replace_all(rule, " $1 bool ")));
        dashboard_queries().iter().for_each(|query| prometheus.wait_for(query));
    });
}

#[test]
fn a_parked_active_shows_its_htlcs_and_once_restarted_never_says_that_there_are_none() {
    isolated(|| {
        let scenario = &Scenario::with_peers(2);
        scenario.hold(0, 1, 500_000);
        let left = scenario.testbed.active();
        freeze(scenario, left.others());
        let said = wait_for_words(scenario, left, &["status"], "ago: 2 HTLCs were pending");
        assert!(said.contains("500000 sat out"), "{said}");
        // It can ask no chain source.
        let said =
            wait_for_words(scenario, left, &["status"], "No chain source tells it the height");
        assert!(
            said.contains("The nearest deadline is block") && !said.contains("from now"),
            "{said}"
        );

        // The member still has the log, which may be old for all that the new instance knows.
        scenario.testbed.restart(left, Service::Node, None).unwrap();
        wait_for_words(scenario, left, &["status"], "from a copy of unknown age: 2 HTLCs");

        scenario.testbed.inject(&[Fault::new(Target::Member(left), Action::Kill, 600.0)]);
        scenario.testbed.restart(left, Service::Node, None).unwrap();
        wait_for_words(scenario, left, &["status"], "cannot tell what is pending");
        let metrics = get(left, "/metrics");
        assert!(metrics.contains("picket_quorum_lost 1") && !metrics.contains("last_known_htlcs"));
    });
}
