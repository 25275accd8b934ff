//! `DeriveSharedKey`, with which tools encrypt for a node. No key of a channel or a coin is used.

use bitcoin::secp256k1::PublicKey;
use bitcoin::secp256k1::ecdh::SharedSecret;
use tonic::{Request, Status};

use super::{Answer, Lnd};
use crate::proto::signrpc::signer_server::Signer;
use crate::proto::signrpc::*;

/// Where LND keeps a node's own key.
const NODE_KEY: KeyLocator = KeyLocator { key_family: 6, key_index: 0 };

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
        let names_another = key_loc.into_iter().chain(described).any(|it| it != NODE_KEY)
            || !raw_key_bytes.is_empty() && raw_key_bytes != keys.node_id().0;
        if names_another {
            return Err(Status::unimplemented(
                "only the node's own key can be used: name none, or family 6 and index 0",
            ));
        }
        // A superseded instance may not know that the caller's token is revoked.
        self.0.active()?.read(|node| node.commit_turns()).await?;
        let shared_key = SharedSecret::new(&theirs, &keys.node_secret()).secret_bytes().into();
        Ok(SharedKeyResponse { shared_key }.into())
    }
}
