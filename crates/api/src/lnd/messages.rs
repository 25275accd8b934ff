//! Messages that a node has signed.

use lightning::util::message_signing;
use picket_channel::NodeId;
use tonic::Status;

use crate::active::Active;
use crate::proto::lnrpc::*;

pub async fn sign(
    active: &Active,
    request: SignMessageRequest,
) -> Result<SignMessageResponse, Status> {
    if request.single_hash {
        return Err(Status::unimplemented("a message is hashed twice; leave out `single_hash`"));
    } else if request.msg.is_empty() {
        return Err(Status::invalid_argument("give a message to sign"));
    }
    Ok(SignMessageResponse {
        signature: active.read(move |node| node.sign_message(&request.msg)).await?,
    })
}

/// Any signature yields some key. As in LND, it is valid only if that is a known node's.
pub async fn verify(
    active: &Active,
    request: VerifyMessageRequest,
) -> Result<VerifyMessageResponse, Status> {
    let Ok(key) = message_signing::recover_pk(&request.msg, &request.signature) else {
        return Ok(VerifyMessageResponse::default());
    };
    let (signer, view) = (NodeId::from(key), active.view().await?);
    let valid = signer == view.snapshot.node_id
        || view.with_peer(&signer).any(|channel| channel.is_open())
        || active.with_network(move |it| it.read(|graph| graph.node(&signer).is_some())).await?;
    Ok(VerifyMessageResponse { valid, pubkey: signer.to_string() })
}
