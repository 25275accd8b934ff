//! A fee tool's pass over every channel: it reads each one and sets its fees, one call at a time.

use std::time::Instant;

use picket_api::proto::lnrpc::*;
use picket_lab::{Scenario, Setup, affordable_scale};
use picket_testbed::isolated;

use crate::client::Client;

#[test]
fn a_tool_reprices_every_channel_through_a_standby() {
    isolated(|| {
        let mut setup = Setup::with_peers((1_000.0 * affordable_scale().0) as usize);
        setup.channels = setup.channels.repeat(4);
        let scenario = Scenario::start(setup);
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let mut lnd = Client::new(&scenario, scenario.testbed.active().others()[0]).lnd();
            let began = Instant::now();
            for channel in &scenario.channels {
                let named = ChanInfoRequest { chan_id: channel.short_channel_id, ..<_>::default() };
                lnd.get_chan_info(named).await.unwrap();
                let point = ChannelPoint {
                    funding_txid_str: channel.funding.txid.to_string(),
                    output_index: channel.funding.vout,
                    ..<_>::default()
                };
                let (chan_point, fee_rate_ppm, time_lock_delta) = (Some(point), 321, 80);
                let request = PolicyUpdateRequest {
                    chan_point,
                    fee_rate_ppm,
                    time_lock_delta,
                    ..<_>::default()
                };
                assert_eq!(
                    lnd.update_channel_policy(request).await.unwrap().get_ref().failed_updates,
                    []
                );
            }
            println!("{} channels took {:?}", scenario.channels.len(), began.elapsed());

            scenario.take_over();
            let mut lnd = Client::new(&scenario, scenario.testbed.active()).lnd();
            let fees = lnd.fee_report(FeeReportRequest {}).await.unwrap().into_inner().channel_fees;
            let repriced = fees.iter().filter(|channel| channel.fee_per_mil == 321);
            assert_eq!(repriced.count(), scenario.channels.len());
        });
    });
}
