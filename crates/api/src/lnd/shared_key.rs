//! `DeriveSharedKey`, with which tools encrypt for a node. No key of a channel or a coin is used.

use bitcoin::secp256k1::ecdh::SharedSecret;
use bitcoin::secp256k1::{PublicKey, SecretKey};
use picket_channel::{Keys, curve};
use tonic::{Request, Status};

use super::{Answer, Lnd};
use crate::proto::signrpc::signer_server::Signer;
use crate::proto::signrpc::*;

/// Where LND keeps a node's own key.
const NODE_KEY: KeyLocator = KeyLocator { key_family: 6, key_index: 0 };
/// LND's families below this one are for its channels, its backup and its towers.
const FIRST_TOOL_FAMILY: i32 = 10;

fn secret_at(keys: &Keys, place: KeyLocator) -> Result<SecretKey, Status> {
    match place {
        NODE_KEY => Ok(keys.node_secret()),
        KeyLocator { key_family: family @ FIRST_TOOL_FAMILY.., key_index: index @ 0.. } => {
            Ok(keys.tool_secret(family.unsigned_abs(), index.unsigned_abs()))
        }
        _ => Err(Status::unimplemented(format!(
            "name no key, the node's own (family 6 and index 0), or one of family \
             {FIRST_TOOL_FAMILY} or above"
        ))),
    }
}

#[tonic::async_trait]
impl Signer for Lnd {
    async fn derive_shared_key(
        &self,
        request: Request<SharedKeyRequest>,
    ) -> Answer<SharedKeyResponse> {
        let SharedKeyRequest { ephemeral_pubkey, key_loc, key_desc } = request.into_inner();
        let theirs = PublicKey::from_slice(&ephemeral_pubkey)
            .map_err(|_| Status::invalid_argument("`ephemeral_pubkey` is no public key"))?;
        let keys = self.0.config.keys().map_err(|error| Status::internal(error.to_string()))?;
        let KeyDescriptor { raw_key_bytes, key_loc: described } = key_desc.unwrap_or_default();
        let place = key_loc.or(described).unwrap_or(NODE_KEY);
        let ours = secret_at(&keys, place)?;
        if described.is_some_and(|it| it != place)
            || !raw_key_bytes.is_empty() && raw_key_bytes != curve::public_key(&ours).serialize()
        {
            return Err(Status::unimplemented(
                "a key is found only by its family and index, and the request names another too",
            ));
        }
        // A superseded instance may not know that the caller's token is revoked, or of a policy.
        let choices = self.0.active()?.read(|node| node.choices()).await?;
        if place == NODE_KEY && choices.spending.is_some() {
            return Err(Status::failed_precondition(
                "no token may use the node's own key while the node has a spending policy",
            ));
        }
        let shared_key = SharedSecret::new(&theirs, &ours).secret_bytes().into();
        Ok(SharedKeyResponse { shared_key }.into())
    }
}
