//! Loosenings that wait for the key, or for the delay if the policy has none. The seed can stand in for either.
//!
//! A request never takes effect by itself. It lets one later call do exactly what it names, so one
//! that a thief has left behind is of no use to him once his token is revoked.

use anyhow::{Context, Result, bail, ensure};
use picket_channel::Height;
use serde::{Deserialize, Serialize};

use crate::Policy;

const MAX_REQUESTS: usize = 16;
/// Room for all addresses at once, or for 200 node ids.
const MAX_TEXT_BYTES: usize = 16 << 10;

/// A loosening that a caller has tried.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Its name.
    pub id: String,
    /// All that it would loosen, in words.
    pub what: String,
    /// The tip when it was first tried in step with the chain. From an old tip the delay would be short.
    asked: Option<Height>,
    /// Whether the key has signed for it.
    pub is_approved: bool,
}

/// Oldest first. Each is an alert until it is used or cancelled.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests(Vec<Request>);

impl Request {
    /// The tip from which it needs no approval, if the policy has no key and the delay has begun.
    pub fn due(&self, policy: &Policy) -> Option<Height> {
        self.asked.filter(|_| policy.key.is_none()).map(|asked| asked.plus(policy.delay_blocks))
    }
}

impl Requests {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// All of them.
    pub fn all(&self) -> &[Request] {
        &self.0
    }

    /// Uses up the request for `what`, if it is approved or due. Otherwise there is one afterwards, and
    /// the error says how to go on. There is a `tip` only if the node is in step with the chain.
    pub fn permit(&mut self, what: &str, policy: &Policy, tip: Option<Height>) -> Result<()> {
        let place = self.0.iter().position(|it| it.what == what);
        let place = place.map_or_else(|| self.add(what), Ok)?;
        let request = &mut self.0[place];
        request.asked = request.asked.or(tip);
        let due = request.due(policy);
        if request.is_approved || due.is_some_and(|due| Some(due) <= tip) {
            self.0.remove(place);
            return Ok(());
        }
        let id = &request.id;
        let when = match (policy.key, due) {
            (Some(_), _) => format!("after `picket spending approve {id} --key FILE`"),
            (None, Some(due)) => format!("from block {due} on"),
            (None, None) => {
                "once the node is in step with the chain, which begins the delay".into()
            }
        };
        bail!(
            "nothing has changed, since the spending policy does not let a token {what}. That is now \
             request {id}. Repeat this call {when}"
        )
    }

    fn add(&mut self, what: &str) -> Result<usize> {
        ensure!(what.len() <= MAX_TEXT_BYTES, "that is too much for one request; loosen in steps");
        ensure!(
            self.0.len() < MAX_REQUESTS,
            "{MAX_REQUESTS} requests to loosen the spending policy wait already; see `picket \
             spending requests`"
        );
        let id = hex::encode(rand::random::<[u8; 8]>());
        self.0.push(Request { id, what: what.into(), asked: None, is_approved: false });
        Ok(self.0.len() - 1)
    }

    /// Takes the key's signature for one.
    pub fn approve(&mut self, id: &str, signature: &[u8], policy: &Policy) -> Result<()> {
        let key = policy.key.context("the spending policy has no key; give `--seed` on a host")?;
        crate::key::verify(&key, id, &self.0[self.place(id)?].what, signature)?;
        self.approve_with_seed(id)
    }

    /// The same for a caller that has shown the seed, and so could take everything anyway.
    pub fn approve_with_seed(&mut self, id: &str) -> Result<()> {
        let place = self.place(id)?;
        self.0[place].is_approved = true;
        Ok(())
    }

    /// Drops one.
    pub fn cancel(&mut self, id: &str) -> Result<()> {
        self.0.remove(self.place(id)?);
        Ok(())
    }

    /// Drops what must not outlast a change of the policy: all with the policy, and a former key's word.
    pub fn follow(&mut self, before: Option<&Policy>, after: Option<&Policy>) {
        match before.zip(after) {
            Some((before, after)) => self.0.retain(|it| !it.is_approved || before.key == after.key),
            None => self.0.clear(),
        }
    }

    fn place(&self, id: &str) -> Result<usize> {
        let place = self.0.iter().position(|it| it.id == id);
        place.context("no request has that id; `picket spending requests` lists them")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    fn passes(requests: &mut Requests, what: &str, policy: &Policy, tip: u32) -> bool {
        requests.permit(what, policy, Some(Height(tip))).is_ok()
    }

    #[test]
    fn a_request_passes_once_after_the_delay_in_force_and_only_for_what_it_names() {
        let (mut requests, policy) = (Requests::default(), Policy::new(0));
        let longer = Policy { delay_blocks: 500, ..policy.clone() };
        assert!(!passes(&mut requests, "a", &policy, 1_000));
        assert!(!passes(&mut requests, "a", &policy, 1_431));
        assert!(!passes(&mut requests, "a", &longer, 1_432));
        assert!(!passes(&mut requests, "b", &policy, 1_432));
        assert!(passes(&mut requests, "a", &policy, 1_432));
        assert!(!passes(&mut requests, "a", &policy, 1_432));
    }

    #[test]
    fn no_delay_begins_while_the_node_is_behind_and_a_cancelled_one_begins_again() {
        let (mut requests, policy) = (Requests::default(), Policy::new(0));
        requests.permit("a", &policy, None).unwrap_err();
        assert!(!passes(&mut requests, "a", &policy, 9_000));
        requests.cancel(&requests.all()[0].id.clone()).unwrap();
        assert!(!passes(&mut requests, "a", &policy, 9_432));
    }

    #[test]
    fn no_delay_stands_in_for_a_key_but_the_seed_does() {
        let policy = Policy { key: Some(Key::generate().public()), ..Policy::new(0) };
        let mut requests = Requests::default();
        assert!(!passes(&mut requests, "a", &policy, 1_000));
        assert!(!passes(&mut requests, "a", &policy, 100_000));
        requests.approve_with_seed(&requests.all()[0].id.clone()).unwrap();
        assert!(passes(&mut requests, "a", &policy, 100_000));
    }

    #[test]
    fn only_the_present_key_approves_and_its_signature_serves_once() {
        let (key, other) = (Key::generate(), Key::generate());
        let policy = Policy { key: Some(key.public()), ..Policy::new(0) };
        let mut requests = Requests::default();
        let ask = |requests: &mut Requests| {
            requests.permit("a", &policy, None).unwrap_err();
            requests.all()[0].id.clone()
        };
        let id = ask(&mut requests);
        for wrong in [other.approve(&id, "a"), key.approve(&id, "b"), Vec::new()] {
            requests.approve(&id, &wrong, &policy).unwrap_err();
        }
        let signature = key.approve(&id, "a");
        requests.approve(&id, &signature, &policy).unwrap();

        let mut rekeyed = requests.clone();
        rekeyed
            .follow(Some(&policy), Some(&Policy { key: Some(other.public()), ..policy.clone() }));
        assert!(rekeyed.is_empty());

        requests.permit("a", &policy, None).unwrap();
        let id = ask(&mut requests);
        requests.approve(&id, &signature, &policy).unwrap_err();
    }
}
