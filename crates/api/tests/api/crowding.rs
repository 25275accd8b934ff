//! Idle connections lock out neither the operator nor a load balancer.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use picket_api::proto::lnrpc::GetInfoRequest;
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_config::Service;

use crate::fixture::*;

/// More than a port holds.
const CROWD: usize = 300;
/// Less than the time after which a silent caller is dropped anyway.
const SOON: Duration = Duration::from_secs(8);

fn dial(cluster: &Cluster, service: Service) -> TcpStream {
    let stream = TcpStream::connect_timeout(&cluster.configs[0].listen(service), SOON).unwrap();
    stream.set_read_timeout(Some(SOON)).unwrap();
    stream
}

fn is_live(mut stream: &TcpStream) -> bool {
    let mut answer = [0; 1024];
    stream.write_all(b"HEAD /health/live HTTP/1.1\r\n\r\n").is_ok()
        && stream.read(&mut answer).is_ok()
        && answer.starts_with(b"HTTP/1.1 200")
}

#[test]
fn silent_callers_make_way_on_the_health_port_and_displace_no_load_balancer() {
    let cluster = Cluster::start(&[]);
    let balancer = dial(&cluster, Service::Health);
    assert!(is_live(&balancer));
    let crowd: Vec<_> = (0..CROWD).map(|_| dial(&cluster, Service::Health)).collect();
    assert!(is_live(&dial(&cluster, Service::Health)));
    assert!(is_live(&balancer));
    assert!(!is_live(&crowd[0]), "the port holds any number of connections");
}

#[test]
fn idle_callers_with_or_without_a_token_make_way_for_the_operator() {
    let cluster = Cluster::start(&[]);
    for token in [Vec::new(), cluster.admin_token()] {
        let call_once = |_| {
            let mut lnd = LightningClient::new(cluster.connect(0, token.clone()));
            assert_eq!(cluster.wait(lnd.get_info(GetInfoRequest {})).is_err(), token.is_empty());
            lnd
        };
        let _crowd: Vec<_> = (0..CROWD).map(call_once).collect();
        assert_eq!(cluster.json("status --host 1")[0]["role"], "active");
    }
}
