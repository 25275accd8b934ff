//! A successor waits for the tools that its predecessor had.

use std::thread::{scope, sleep};
use std::time::Duration;

use picket_api::proto::lnrpc::ChannelAcceptResponse;
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_api::proto::routerrpc::router_client::RouterClient;
use picket_lab::api::transport;
use picket_lab::{Scenario, Setup};
use picket_testbed::isolated;
use tokio::runtime::Runtime;
use tonic::codegen::tokio_stream::pending;
use tonic::codegen::tokio_stream::wrappers::ReceiverStream;

/// An offer that no tool holds is accepted well within this.
const TOOL_AWAY_FOR: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(60);

fn next<T>(runtime: &Runtime, questions: &mut tonic::Streaming<T>) -> T {
    let question = runtime.block_on(tokio::time::timeout(PATIENCE, questions.message()));
    question.expect("a question").unwrap().unwrap()
}

#[test]
fn a_tool_that_calls_the_successor_is_asked_about_what_came_meanwhile() {
    isolated(|| {
        let mut setup = Setup::with_peers(3);
        let offered = setup.channels.split_off(2);
        let (scenario, runtime) = (&Scenario::start(setup), Runtime::new().unwrap());
        let _inside = runtime.enter();
        let to_active = || transport(scenario, scenario.testbed.active()).unwrap();
        let intercept = || {
            runtime.block_on(RouterClient::new(to_active()).htlc_interceptor(pending())).unwrap()
        };
        let accept = || {
            let (answers, given) = tokio::sync::mpsc::channel(1);
            let mut lnd = LightningClient::new(to_active());
            let questions = runtime.block_on(lnd.channel_acceptor(ReceiverStream::new(given)));
            (questions.unwrap().into_inner(), answers)
        };
        let (_acceptor, mut interceptor) = (accept(), intercept());
        scenario.send(scenario.payment(0, 1, 1_000));
        let first = next(&runtime, interceptor.get_mut());
        scenario.take_over();

        let (_questions, _answers) = scope(|threads| {
            threads.spawn(|| scenario.swarm.open_channels(&offered, PATIENCE).unwrap());
            sleep(TOOL_AWAY_FOR);
            assert_eq!(next(&runtime, intercept().get_mut()).payment_hash, first.payment_hash);
            let (mut questions, answers) = accept();
            let pending_chan_id = next(&runtime, &mut questions).pending_chan_id;
            let yes = ChannelAcceptResponse { accept: true, pending_chan_id, ..Default::default() };
            runtime.block_on(answers.send(yes)).unwrap();
            (questions, answers)
        });
    });
}
