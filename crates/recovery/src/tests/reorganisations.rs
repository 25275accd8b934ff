//! A recovery during which the chain reorganises.

use super::*;

#[test]
fn a_reorganisation_undoes_what_it_must_and_costs_only_its_own_blocks() {
    let server = chain(10);
    let ((mut list, _), chain) = (one_channel(), server.client());
    // We funded it, so any output counts as the channel's, also one that needs no signature.
    let open = Script::from_bytes(&[bitcoin::opcodes::OP_TRUE.to_u8()]).to_owned();
    let entry = list.channels.get_mut(&KEY).unwrap();
    let funding = first_output(&chain.fund(vec![paying(600_000, &open)]).unwrap());
    (entry.funding.outpoint, Arc::make_mut(&mut entry.terms).funder) = (funding, Side::Local);
    let close = |sat| {
        let mut close = peers_commitment(&list, sat);
        close.input[0].witness.push(&open);
        vec![close]
    };
    chain.mine(180).unwrap();
    chain.mine_with(close(500_000)).unwrap();
    chain.mine(20).unwrap();

    let follow = |scan: &mut Scan| {
        let mut unswept_sat = |most_blocks| {
            let fetched =
                || chain.requests().unwrap().iter().filter(|it| it.method == "getblock").count();
            let before = fetched();
            assert!((0..2).any(|_| scan.advance().unwrap().is_some()));
            assert!((1..=most_blocks).contains(&(fetched() - before)), "{}", fetched() - before);
            (scan.sweeper().progress().open_channels, scan.sweeper().progress().unswept.to_sat())
        };
        assert_eq!(unswept_sat(211), (0, 500_000));
        chain.reorg(2, Vec::new()).unwrap();
        assert_eq!(unswept_sat(4), (0, 500_000));
        chain.reorg(30, Vec::new()).unwrap();
        assert_eq!(unswept_sat(32), (1, 0));
        chain.reorg(1, close(400_000)).unwrap();
        assert_eq!(unswept_sat(3), (0, 400_000));
    };
    scanning(&list, &[&server], follow).unwrap();
}
