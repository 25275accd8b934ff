//! `RegisterBlockEpochNtfn`: a cursor over the latest blocks, which the log keeps.

use bitcoin::BlockHash;
use bitcoin::hashes::Hash;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use picket_channel::Height;
use picket_onchain::deadlines::REORG;
use tonic::{Request, Status};

use super::{Answer, Events, LOOK_EVERY, Lnd};
use crate::proto::chainrpc::BlockEpoch;
use crate::proto::chainrpc::chain_notifier_server::ChainNotifier;

type Block = (Height, BlockHash);

#[tonic::async_trait]
impl ChainNotifier for Lnd {
    type RegisterBlockEpochNtfnStream = Events<BlockEpoch>;

    async fn register_block_epoch_ntfn(
        &self,
        request: Request<BlockEpoch>,
    ) -> Answer<Events<BlockEpoch>> {
        let known = parse(request.get_ref())?;
        let chain = self.0.active()?.read(|node| node.blocks(None)).await?;
        let backlog = news(known.as_slice(), &chain)?;
        let later = stream::try_unfold((self.0.clone(), chain), async |(instance, told)| {
            tokio::time::sleep(LOOK_EVERY).await;
            let tip = told.last().copied();
            let chain = instance.active()?.read(move |node| node.blocks(tip)).await?;
            Ok::<_, Status>(Some((news(&told, &chain)?, (instance, chain))))
        });
        Ok(backlog.chain(later.try_flatten()).boxed().into())
    }
}

fn parse(BlockEpoch { hash, height }: &BlockEpoch) -> Result<Option<Block>, Status> {
    if *height == 0 && hash.iter().all(|byte| *byte == 0) {
        return Ok(None);
    }
    let unfit = |_| Status::invalid_argument("give a block's height and 32-byte hash, or neither");
    Ok(Some((Height(*height), BlockHash::from_slice(hash).map_err(unfit)?)))
}

/// The blocks of `chain` after the last that is `known`. With none known, that is its tip.
fn news(known: &[Block], chain: &[Block]) -> Result<Events<BlockEpoch>, Status> {
    let first = match chain.iter().rposition(|block| known.iter().rev().any(|it| it == block)) {
        Some(shared) => shared + 1,
        None if known.is_empty() => chain.len().saturating_sub(1),
        None => {
            return Err(Status::out_of_range(format!(
                "your last block is not among the node's latest {REORG}; subscribe from one that \
                 is, or from none"
            )));
        }
    };
    let epoch = |(height, hash): &Block| {
        Ok(BlockEpoch { hash: hash.to_byte_array().into(), height: height.0 })
    };
    Ok(stream::iter(Vec::from_iter(chain[first..].iter().map(epoch))).boxed())
}
