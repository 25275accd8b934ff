//! The noise module against appendix A of BOLT 8, read from `../shared/bolt-vectors`.

use bitcoin::secp256k1::{PublicKey, SecretKey};
use picket_transport::noise::{Error, Initiator, KeyPair, Responder, Session};

const VECTORS: &str = "../../../shared/bolt-vectors/bolt08-appendix-a.md";

/// One named test: its `key: value` and `key=value` lines, in order.
struct Case(Vec<(String, String)>);

impl Case {
    fn values(&self, key: &str) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |(name, _)| name == key).map(|(_, value)| value.as_str())
    }

    fn bytes(&self, key: &str, index: usize) -> Vec<u8> {
        hex::decode(self.values(key).nth(index).unwrap().trim_start_matches("0x")).unwrap()
    }

    fn key(&self, name: &str) -> KeyPair {
        KeyPair::new(SecretKey::from_slice(&self.bytes(name, 0)).unwrap())
    }

    fn name(&self) -> &str {
        &self.0[0].1
    }

    fn run_initiator(&self) -> Result<Session, Error> {
        let remote = PublicKey::from_slice(&self.bytes("rs.pub", 0)).unwrap();
        let (initiator, act_one) = Initiator::start(&remote, self.key("e.priv"));
        assert_eq!(act_one[..], self.bytes("output", 0));
        let act_two = self.bytes("input", 0).try_into().unwrap();
        let (session, act_three) = initiator.finish(&self.key("ls.priv"), &act_two)?;
        assert_eq!(act_three[..], self.bytes("output", 1));
        Ok(session)
    }

    fn run_responder(&self) -> Result<Session, Error> {
        let act_one = self.bytes("input", 0).try_into().unwrap();
        let (responder, act_two) =
            Responder::start(&self.key("ls.priv"), self.key("e.priv"), &act_one)?;
        assert_eq!(act_two[..], self.bytes("output", 0));
        Ok(responder.finish(&self.bytes("input", 1).try_into().unwrap())?.0)
    }

    fn expected_error(&self) -> Option<Error> {
        let error = self.values("output").find(|output| output.starts_with("ERROR"))?;
        Some(match error {
            _ if error.contains("BAD_VERSION") => Error::Version(1),
            _ if error.contains("BAD_PUBKEY") => Error::PublicKey,
            _ => Error::Authentication,
        })
    }
}

fn cases() -> Vec<Case> {
    let text = std::fs::read_to_string(VECTORS).expect(VECTORS);
    let field = |line: &str| {
        let (key, value) = line.split_once([':', '='])?;
        Some((key.trim().to_owned(), value.trim().to_owned()))
    };
    let parse = |case| Case(format!("name:{case}").lines().filter_map(field).collect());
    text.split("name:").skip(1).map(parse).collect()
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn handshakes_succeed_and_fail_as_specified() {
    let cases = cases();
    let mut checked = 0;
    // An act is an array, so a short one cannot reach this module.
    for case in cases.iter().filter(|case| !case.name().contains("short read")) {
        let outcome = match case.name().split(' ').next().unwrap() {
            "transport-initiator" => case.run_initiator(),
            "transport-responder" => case.run_responder(),
            _ => continue,
        };
        assert_eq!(outcome.err(), case.expected_error(), "{}", case.name());
        checked += 1;
    }
    assert_eq!(checked, 12);
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn frames_match_across_two_key_rotations() {
    let cases = cases();
    let named = |name| cases.iter().find(|case| case.name().contains(name)).unwrap();
    let mut sender = named("initiator successful").run_initiator().unwrap().encryptor;
    let mut receiver = named("responder successful").run_responder().unwrap().decryptor;
    for index in 0..=1001 {
        let mut frame = Vec::new();
        sender.encrypt(b"hello", &mut frame).unwrap();
        if [0, 1, 500, 501, 1000, 1001].contains(&index) {
            assert_eq!(frame, named("message test").bytes(&format!("output {index}"), 0));
        }
        assert_eq!(receiver.decrypt(&mut &frame[..]).unwrap().unwrap(), b"hello");
    }
}
