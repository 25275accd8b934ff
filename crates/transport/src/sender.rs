//! No nonce is used for two messages, though a session may outlive the instance that began it.
//!
//! A successor sends with the nonce that follows the log's last rest. So the only way to log a rest
//! locks the encryptor away, and the only way to get it back is through the gate, once the log has
//! committed that the rest is over.

use picket_log::{Gate, Held, Position};
use picket_sabotage::sabotaged;

use crate::floating::Resting;
use crate::noise::{Encryptor, KeyUses, Keys};

/// A session's encryptor, and what stands between it and its next nonce.
pub struct Sender {
    encryptor: Encryptor,
    resting: Option<Resting>,
    /// Where the last rest ended in the log.
    stirred: Position,
    /// The session was inherited, and the peer has yet to confirm that it stands where the log says.
    is_on_trial: bool,
}

/// What the encryptor waits for.
pub enum Wait {
    Commit(Position),
    Trial,
}

impl Sender {
    pub fn new(encryptor: Encryptor) -> Self {
        Self { encryptor, resting: None, stirred: Position::default(), is_on_trial: false }
    }

    pub fn inherited(encryptor: Encryptor, resting: Resting) -> Self {
        let is_on_trial = !sabotaged("resume_untried");
        Self { resting: Some(resting), is_on_trial, ..Self::new(encryptor) }
    }

    pub fn pass_trial(&mut self) {
        self.is_on_trial = false;
    }

    pub fn is_on_trial(&self) -> bool {
        self.is_on_trial
    }

    pub fn is_resting(&self) -> bool {
        self.resting.is_some()
    }

    /// Has `log` record the encryptor's state, in place of any earlier rest.
    pub fn rest(&mut self, log: impl FnOnce(Keys, KeyUses) -> Resting) {
        let (keys, uses) = self.encryptor.state();
        self.resting = Some(log(keys, uses));
    }

    /// Ends the rest, if there is one.
    pub fn stir(&mut self) {
        if let Some(resting) = self.resting.take() {
            self.stirred = resting.stir();
        }
    }

    /// Gives up the encryptor for good, with the position that its output must wait for.
    pub fn retire(self) -> (Encryptor, Position) {
        assert!(self.resting.is_none() && !self.is_on_trial, "its next nonce may be a successor's");
        (self.encryptor, self.stirred)
    }

    pub fn unlock(&mut self, gate: &Gate) -> Result<&mut Encryptor, Wait> {
        if !sabotaged("send_while_resting") {
            self.stir();
        }
        if self.is_on_trial {
            return Err(Wait::Trial);
        }
        let released = gate.release(Held::new(self.stirred, &mut self.encryptor));
        released.map(|released| released.into_inner()).map_err(|held| Wait::Commit(held.position()))
    }
}
