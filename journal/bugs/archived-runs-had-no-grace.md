# Archived runs were deleted at once

Fixed before release.

**Found** by a model, by reading.

**Showed.** A query that was under way as an era was archived, or a store that was put back by a minute, found its runs lost on all hosts.

**Cause.** The day's grace counts from the manifest that replaced a file. Archiving makes no manifest, so the sweep had no time to count from.

**Fix.** A process counts from when it first saw the run as archived. The file's own time would not do, since it is months old. A time on disk would outlast a restart, but
all that a restart costs is room, and the limit on spare bytes still holds. Past it, archived runs go first, since their rows are in the operator's files too.

**Test.** `archived_runs_stay_for_a_day_unless_room_is_short`, seen to fail.
