//! Macaroons in LND's form: signing one, and reading one that a caller presents.
//!
//! One key, derived from the seed, signs them all. A macaroon names its [root keys](RootKeys) in its
//! signed identifier, and is valid while the log has them. So the log holds no secret.

mod caveats;
mod permissions;
pub mod service;
mod stored;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE;
use itertools::Itertools;
use libmacaroon::{Format, Macaroon, MacaroonKey, Verifier};
use picket_config::Config;
use prost::Message;

pub use self::caveats::Caveats;
pub use self::permissions::{BAKE, Permissions, preset};
pub use self::stored::RootKeys;
use crate::proto::lnrpc::{MacaroonId, Op};

/// The first byte of an identifier that `lncli printmacaroon` can read.
const ID_VERSION: u8 = 3;

/// What a macaroon says.
#[derive(Clone, Default)]
pub struct Grant {
    pub permissions: Permissions,
    /// The salts of the root keys that it needs: its baker's, if a macaroon baked it, and its own.
    pub lineage: Vec<u64>,
    pub caveats: Caveats,
    /// Tells it from others of that lineage, whatever caveats are added. Baking draws a new one.
    pub nonce: Vec<u8>,
}

/// Signs macaroons, and knows its own signature.
pub struct Oven(MacaroonKey);

impl Oven {
    pub fn new(config: &Config) -> anyhow::Result<Self> {
        Ok(Self(config.seed()?.derive("api macaroons").into()))
    }

    /// The bytes of a macaroon file.
    pub fn bake(&self, root_key_id: u64, grant: &Grant) -> anyhow::Result<Vec<u8>> {
        let by_entity = grant.permissions.pairs().chunk_by(|(entity, _)| *entity);
        let ops = by_entity.into_iter().map(|(entity, pairs)| Op {
            entity: entity.into(),
            actions: pairs.map(|(_, action)| action.into()).collect(),
        });
        let id = MacaroonId {
            nonce: rand::random::<[u8; 16]>().into(),
            storage_id: root_key_id.to_string().into(),
            ops: ops.collect(),
            lineage: grant.lineage.clone(),
        };
        let id = [vec![ID_VERSION], id.encode_to_vec()].concat();
        let mut macaroon = Macaroon::create(Some("picket"), &self.0, id)?;
        for caveat in grant.caveats.texts() {
            macaroon.add_first_party_caveat(caveat)?;
        }
        Ok(URL_SAFE.decode(macaroon.serialize(Format::V2)?)?)
    }

    /// What `file` says, if it is a macaroon. It is an error if this cluster did not sign it, or if
    /// it has a caveat that Picket cannot check.
    pub fn open(&self, file: &[u8]) -> Option<Result<Grant, String>> {
        let macaroon = Macaroon::deserialize_binary(file).ok()?;
        Some(self.verify(&macaroon))
    }

    fn verify(&self, macaroon: &Macaroon) -> Result<Grant, String> {
        let caveats = Caveats::parse(macaroon.caveats())?;
        let mut signature = Verifier::default();
        signature.satisfy_general(|_| true);
        let id = (signature.verify(macaroon, &self.0, &[]).ok())
            .and_then(|()| MacaroonId::decode(macaroon.identifier().get(1..)?).ok())
            .ok_or("this cluster did not bake the macaroon; `picket macaroon bake` makes one")?;
        let pairs = id.ops.iter().flat_map(|op| op.actions.iter().map(|it| (&*op.entity, &**it)));
        Ok(Grant { permissions: pairs.collect(), lineage: id.lineage, caveats, nonce: id.nonce })
    }
}
