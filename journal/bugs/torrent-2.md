# A stranger hung a worker of every active

Rank 1. Fixed.

**Found** by a model that tested 0.9.0. It opened 1,024 channels that it never funded, called 50 times a second, and sent 230 `error` for all channels behind each `init`.
Honest payments took up to 18 s, and the lease changed hands five times in 45 s.

**Cause.** A turn was bounded in bytes, and one read of 16 KiB could cost 0.15 s. The read that brought `init` counted as a handshake's, and a slow worker gives
handshakes up to 512 turns a poll.

**Fix.** [Turns end by time](../turns-by-time.md), and a caller that has proved to be a stranger waits in the strangers' line.

**Tests.** `a_turn_ends_by_its_time_however_few_its_bytes` and `a_crowd_of_callers_holds_a_kept_peer_up_for_one_strangers_turn`, in `crates/transport/tests/endpoint/limits.rs`.

**Cost.** One more system call for each read, and one for each message. Strangers with costly messages get a quarter of a worker.
