# Settings and tokens in the log

## The problem

Each host read tokens and default fees from its own files. A host replaced by the runbook, from the
folder that `picket init` wrote, brought a revoked admin token back, and money was withdrawn with it.
Default fees went from 900 to 100 ppm at a handover in the same way.

| Option | Verdict |
|---|---|
| Compare the files, and refuse to start on a difference | Every change is a difference until the last host has restarted |
| Adopt a value whenever all three files agree | Three replacements in turn bring the old values back |
| The log decides, and the files only found it | Chosen. Editing a file stops working, so `picket status` says when one is ignored |

## Founding

The first active of an upgraded cluster may be the very host with old files. So it takes each value and
token from two hosts that agree, and until then goes by its own files, as 0.3.0 did. On a cluster made
by 0.3.0, with one host given the old token and fees, the other two won.

## The stored form

One JSON image, repeated in each checkpoint, where other records are postcard. Settings are values by
key, and only those that were set: a new setting needs no code here, and a better default reaches
everyone who did not choose. Keys of a later release are kept. Ranges are checked when a value is set and
not when it is read, so that a stricter release still opens the log.

## Tokens

The log holds hashes. A standby that does not know a token waits half a second for its log before it
refuses, so a new token works on every host as soon as the command returns. The active checks every call
again, which makes a lagging standby harmless.

If the admin token could change tokens, a thief could lock the operator out, and the command could not be
repeated across a takeover once it had revoked its own token. So `picket token` uses a key derived from the
seed, which allows nothing else. The other commands do not fall back on that key: a revoked file should
fail where the operator can see it.
