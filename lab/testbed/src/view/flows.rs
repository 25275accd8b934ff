//! Turns captured packets into what each host sent to the peers and the chain.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddrV4};
use std::time::Instant;

use picket_config::{Config, Service};

use super::tap::Captured;
use crate::Host;
use crate::address::host_mac;

/// Something new that reached the peers or the chain from a host.
#[derive(Clone, Copy, Debug)]
pub(super) struct Emission {
    pub(super) at: Instant,
    pub(super) host: Host,
    pub(super) to: SocketAddrV4,
    /// When the host sent its connection's first packet.
    pub(super) connected: Instant,
    pub(super) kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Dial,
    /// A handshake or a message.
    PeerData,
    ChainCall,
    Broadcast,
}

struct Flow {
    connected: Instant,
    first_sequence: u32,
    next_sequence: u32,
}

pub(super) struct Flows {
    config: Config,
    chain_ports: Vec<u16>,
    flows: HashMap<(Host, u16, SocketAddrV4), Flow>,
}

impl Flows {
    pub(super) fn new(config: &Config) -> Self {
        let ports = config.chain.iter().filter_map(|chain| chain.url.port_or_known_default());
        Self { config: config.clone(), chain_ports: ports.collect(), flows: HashMap::new() }
    }

    /// Leaves out repeats of data that has already arrived, the kernel's answers to dials, and the
    /// hosts' answers to the lab and to operators.
    pub(super) fn follow(&mut self, packet: Captured) -> Option<Emission> {
        let Captured { at, source, destination: to, ref tcp, .. } = packet;
        let host = Host::ALL.into_iter().find(|&host| {
            self.config.ip(host) == IpAddr::V4(*source.ip()) || host_mac(host) == packet.source_mac
        })?;
        let answers = [
            Service::EtcdClient,
            Service::Api,
            Service::Health,
            Service::NodeMesh,
            Service::StoreMesh,
        ];
        if answers.iter().any(|&service| self.config.ports.of(service) == source.port()) {
            return None;
        }
        let sequence = tcp.sequence_number();
        let fresh = || Flow { connected: at, first_sequence: sequence, next_sequence: sequence };
        let flow = self.flows.entry((host, source.port(), to)).or_insert_with(fresh);
        let kind = if tcp.syn() {
            if flow.first_sequence != sequence {
                *flow = fresh();
            }
            (!tcp.ack()).then_some(Kind::Dial)?
        } else {
            let end = sequence.wrapping_add(packet.data_bytes);
            if end.wrapping_sub(flow.next_sequence) as i32 <= 0 {
                return None;
            }
            flow.next_sequence = end;
            match self.chain_ports.contains(&to.port()) {
                true if is_broadcast(packet.data) => Kind::Broadcast,
                true => Kind::ChainCall,
                false => Kind::PeerData,
            }
        };
        Some(Emission { at, host, to, connected: flow.connected, kind })
    }
}

fn is_broadcast(request: &[u8]) -> bool {
    let request = String::from_utf8_lossy(request);
    ["sendrawtransaction", "submitpackage"].iter().any(|method| request.contains(method))
}
