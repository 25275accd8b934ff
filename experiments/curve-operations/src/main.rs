//! Times the ways of doing a commitment's curve operations that were compared.
//!
//! `cargo run --release`. The candidates take turns, and each reports its best and its median
//! round in thread CPU time, so that a busy machine slows them all alike.

use std::hint::black_box;

use bitcoin::hashes::Hash;
use bitcoin::secp256k1 as old;
use bitcoin::{Amount, OutPoint, Txid};
use lightning::ln::chan_utils as ldk;
use lightning::types::features::ChannelTypeFeatures;
use picket_channel::commitment::{Commitment, Contents, Htlc, Keyring};
use picket_channel::*;
use secp256k1::{self as new, ffi, ffi::CPtr};

const INPUTS: usize = 64;
const ROUNDS: usize = 101;

type Candidate<'a> = (String, Box<dyn Fn(usize) + 'a>);

fn candidate<'a, T>(name: &str, run: impl Fn(usize) -> T + 'a) -> Candidate<'a> {
    (name.into(), Box::new(move |input| drop(black_box(run(input)))))
}

fn cpu_micros() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn compare(candidates: &[Candidate]) {
    let mut times = vec![Vec::new(); candidates.len()];
    for _ in 0..ROUNDS {
        for ((_, run), times) in candidates.iter().zip(&mut times) {
            let start = cpu_micros();
            (0..INPUTS).for_each(run);
            times.push((cpu_micros() - start) / INPUTS as f64);
        }
    }
    for ((name, _), times) in candidates.iter().zip(&mut times) {
        times.sort_by(f64::total_cmp);
        println!("{name:52} best {:6.1}  median {:6.1} us", times[0], times[ROUNDS / 2]);
    }
}

fn hash(index: usize) -> [u8; 32] {
    bitcoin::hashes::sha256::Hash::hash(&index.to_le_bytes()).to_byte_array()
}

unsafe extern "C" fn one_hmac_nonce(
    nonce: *mut u8,
    digest: *const u8,
    key: *const u8,
    _: *const u8,
    _: *mut ffi::types::c_void,
    _: u32,
) -> i32 {
    let (digest, key) = unsafe { (&*digest.cast::<[u8; 32]>(), &*key.cast::<[u8; 32]>()) };
    let tag = ring::hmac::sign(&ring::hmac::Key::new(ring::hmac::HMAC_SHA256, key), digest);
    unsafe { nonce.copy_from(tag.as_ref().as_ptr(), 32) };
    1
}

fn primitives() {
    let h: Vec<_> = (0..=INPUTS).map(hash).collect();
    let context = old::Secp256k1::new();
    let sk: Vec<_> = h.iter().map(|h| old::SecretKey::from_slice(h).unwrap()).collect();
    let pk: Vec<_> = sk.iter().map(|sk| sk.public_key(&context)).collect();
    let wire: Vec<_> = pk.iter().map(|pk| pk.serialize()).collect();
    let digest = |i: usize| old::Message::from_digest(h[i + 1]);
    let sig: Vec<_> = (0..INPUTS).map(|i| context.sign_ecdsa(&digest(i), &sk[i])).collect();
    let rec: Vec<_> =
        (0..INPUTS).map(|i| context.sign_ecdsa_recoverable(&digest(i), &sk[i])).collect();

    let new_sk: Vec<_> = h.iter().map(|h| new::SecretKey::from_secret_bytes(*h).unwrap()).collect();
    let new_pk: Vec<_> = new_sk.iter().map(new::PublicKey::from_secret_key).collect();
    let new_digest = |i: usize| new::Message::from_digest(h[i + 1]);
    let new_sig: Vec<_> =
        (0..INPUTS).map(|i| new::ecdsa::sign(new_digest(i), &new_sk[i])).collect();
    let new_context = new::Secp256k1::new();
    let raw = new_context.ctx().as_ptr();
    let raw_sign = |i: usize, nonce| unsafe {
        let mut out = ffi::Signature::new();
        let (digest, key) = (h[i + 1].as_ptr(), h[i].as_ptr());
        ffi::secp256k1_ecdsa_sign(raw, &mut out, digest, key, nonce, std::ptr::null());
        out
    };
    // Every multiple of the generator that one byte of a scalar can stand for.
    let multiple = |place: usize, byte| {
        let scalar = std::array::from_fn::<u8, 32, _>(|at| if at == place { byte } else { 0 });
        old::SecretKey::from_slice(&scalar).unwrap().public_key(&context)
    };
    let table: Vec<Vec<_>> =
        (0..32).map(|at| (1..=255).map(|byte| multiple(at, byte)).collect()).collect();
    let by_table = |i: usize| {
        let terms = h[i + 1].iter().zip(&table).filter(|(byte, _)| **byte != 0);
        let terms = terms.map(|(byte, row)| &row[usize::from(*byte) - 1]);
        old::PublicKey::combine_keys(&terms.chain([&pk[i]]).collect::<Vec<_>>())
    };
    compare(&[
        candidate("0.29 sign, low R", |i| context.sign_ecdsa_low_r(&digest(i), &sk[i])),
        candidate("0.29 sign", |i| context.sign_ecdsa(&digest(i), &sk[i])),
        candidate("0.33 sign", |i| new::ecdsa::sign(new_digest(i), &new_sk[i])),
        candidate("0.33 sign, C call", |i| {
            raw_sign(i, unsafe { ffi::secp256k1_nonce_function_rfc6979 })
        }),
        candidate("0.33 sign, C call, nonce by one HMAC", |i| raw_sign(i, Some(one_hmac_nonce))),
        candidate("0.29 verify", |i| context.verify_ecdsa(&digest(i), &sig[i], &pk[i])),
        candidate("0.33 verify", |i| new::ecdsa::verify(&new_sig[i], new_digest(i), &new_pk[i])),
        candidate("0.29 k*G", |i| sk[i].public_key(&context)),
        candidate("0.33 k*G", |i| new::PublicKey::from_secret_key(&new_sk[i])),
        candidate("0.33 k*G, C call", |i| unsafe {
            let mut out = ffi::PublicKey::new();
            ffi::secp256k1_ec_pubkey_create(raw, &mut out, new_sk[i].as_c_ptr());
            out
        }),
        candidate("0.29 k*P", |i| pk[i].mul_tweak(&context, &sk[i + 1].into())),
        candidate("0.33 k*P", |i| new_pk[i].mul_tweak(&new_sk[i + 1].into())),
        candidate("0.29 P + k*G in one call", |i| pk[i].add_exp_tweak(&context, &sk[i + 1].into())),
        candidate("0.33 P + k*G in one call", |i| new_pk[i].add_exp_tweak(&new_sk[i + 1].into())),
        candidate("0.29 P + k*G from a 522 KB table, public k", by_table),
        candidate("0.29 a*P + b*G, as key recovery", |i| {
            context.recover_ecdsa(&digest(i), &rec[i])
        }),
        candidate("0.29 P + Q", |i| pk[i].combine(&pk[i + 1])),
        candidate("0.29 ECDH", |i| old::ecdh::SharedSecret::new(&pk[i], &sk[i + 1])),
        candidate("0.33 ECDH", |i| new::ecdh::SharedSecret::new(&new_pk[i], &new_sk[i + 1])),
        candidate("0.29 parse a point", |i| old::PublicKey::from_slice(&wire[i])),
        candidate("convert a point between versions", |i| {
            new::PublicKey::from_slice(&pk[i].serialize_uncompressed())
        }),
    ]);
}

/// Builds the peer's commitment, with LDK's builder and with ours.
fn builders() {
    let secrets = [1, 2].map(|seed| Keys::from_seed(&[seed; 32]).channel(ChannelKey(0)));
    let [local, remote] = secrets.each_ref().map(|secrets| Party {
        keys: secrets.public_keys().1,
        dust_limit: Amount::from_sat(546),
        reserve: Amount::ZERO,
        delay: 144,
        htlc_minimum: Msat(1),
        max_accepted_htlcs: 483,
        max_in_flight: Msat(u64::MAX),
        upfront_script: None,
    });
    let [local_key, remote_key] = secrets.each_ref().map(|secrets| secrets.public_keys().0);
    let (outpoint, capacity) = (OutPoint::new(Txid::all_zeros(), 0), Amount::from_sat(16_000_000));
    let funding = Funding { outpoint, capacity, local_key, remote_key };
    let ldk_keys = |party: &Party, funding_key: Point| ldk::ChannelPublicKeys {
        funding_pubkey: funding_key.key(),
        revocation_basepoint: party.keys.revocation.key().into(),
        payment_point: party.keys.payment.key(),
        delayed_payment_basepoint: party.keys.delayed_payment.key().into(),
        htlc_basepoint: party.keys.htlc.key().into(),
    };
    let parameters = ldk::ChannelTransactionParameters {
        holder_pubkeys: ldk_keys(&local, local_key),
        holder_selected_contest_delay: 144,
        is_outbound_from_holder: true,
        counterparty_parameters: Some(ldk::CounterpartyChannelTransactionParameters {
            pubkeys: ldk_keys(&remote, remote_key),
            selected_contest_delay: 144,
        }),
        funding_outpoint: Some(lightning::chain::transaction::OutPoint {
            txid: Txid::all_zeros(),
            index: 0,
        }),
        splice_parent_funding_txid: None,
        channel_type_features: ChannelTypeFeatures::anchors_zero_htlc_fee_and_dependencies(),
        channel_value_satoshis: 16_000_000,
    };
    let terms = Terms {
        id: ChannelId::of_funding(outpoint),
        first_capacity: capacity,
        funder: Side::Local,
        pushed: Msat(0),
        public: false,
        alias_only: false,
        minimum_depth: 3,
        local,
        remote,
    };
    let context = old::Secp256k1::new();
    let point = |i| secrets[1].commitment_secret(CommitmentNumber(i as u64)).public_key(&context);
    let points: Vec<_> = (0..INPUTS).map(point).collect();
    let (amount, expiry, balance) = (Msat(10_000_000), Height(500), Msat(7_000_000_000));

    let by_ldk = |i: usize, htlcs| {
        let htlc = |j| ldk::HTLCOutputInCommitment {
            offered: true,
            amount_msat: amount.0,
            cltv_expiry: expiry.0,
            payment_hash: lightning::types::payment::PaymentHash(hash(j)),
            transaction_output_index: None,
        };
        let (htlcs, theirs) =
            ((0..htlcs).map(htlc).collect(), parameters.as_counterparty_broadcastable());
        ldk::CommitmentTransaction::new(
            i as u64, &points[i], 7_000_000, 7_000_000, 253, htlcs, &theirs, &context,
        )
    };
    let keyring = Keyring::new(&terms, &funding, &secrets[0]);
    let by_us = |i: usize, htlcs| {
        let htlc = |j| Htlc {
            direction: Direction::Incoming,
            id: HtlcId(0),
            amount,
            hash: PaymentHash(hash(j)),
            expiry,
        };
        let contents = Contents {
            owner: Side::Remote,
            number: CommitmentNumber(i as u64),
            feerate: Feerate::FLOOR,
            local: balance,
            remote: balance,
            htlcs: (0..htlcs).map(htlc).collect(),
        };
        Commitment::derive(&terms, &keyring, &contents, points[i])
    };
    let pair = |htlcs| {
        [
            candidate(&format!("LDK's builder, {htlcs} HTLCs"), move |i| by_ldk(i, htlcs)),
            candidate(&format!("our builder, {htlcs} HTLCs"), move |i| by_us(i, htlcs)),
        ]
    };
    compare(&[0, 1, 30].into_iter().flat_map(pair).collect::<Vec<_>>());
}

fn main() {
    primitives();
    builders();
}
