# Archiving emptied a file after a write-off, or stalled

Fixed before release.

**Found** by a model, by reading.

**Showed.** A host writes an era's file again until the log says that all three have it. If the era's run was written off meanwhile, the new file lacked those
forwards, and replaced their last copy. And after a manifest's write-off the hosts reported several eras at once, while the log took only the next, so archiving stopped without a word.

**Fix.** A file is never replaced from a run that is written off. The log takes any later era on which all three hosts agree.

**Tests.** The last two in `crates/history/tests/tables/archiving.rs`, seen to fail.
