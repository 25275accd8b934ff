//! Keeps the seed and the keys out of core dumps.

use rlimit::Resource;

/// The process stays dumpable, since its parent must be able to read which sockets it has.
pub fn forbid() {
    // A collector that the kernel pipes dumps to gets them under any limit but this one.
    // It fails only under a hard limit of 0, which at least forbids a file.
    _ = Resource::CORE.set(1, 1);
    // Any dump that is still made has no memory. A process that may not write this is not dumpable.
    _ = std::fs::write("/proc/self/coredump_filter", "0");
}
