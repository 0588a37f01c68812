# The trial of a source

## The problem

An ingress admitted a source at once, and checked its catalog against the line-up later. By then it had [closed the good source of that name](bugs/refused-source-ousts-the-good-one.md), served the catalog, bound the names of sound tracks and made a route whose end counted as a loss.

## Options

| Option | Result |
|---|---|
| Undo each effect at the refusal | Not built. A source that has been told `replaced` has exited. |
| Read the catalog in the session, and attach the source only then | Not built. `hitless publish` sends its catalog with its first group, and a source that moves would wait two more round trips before it is asked for media. The simulator would not run it. |
| **Ask for the catalog and the listed tracks at once, and hold what comes** | Chosen. The existing test that a good source loses no group passes unchanged. |

## The design

`ingress.Table.Attach` puts a source on trial if the line-up lists formats, or if it might be refused for its timing and would replace a source that is sending. Its calls are kept with their times, and made again once it has passed.

It passes when a catalog with pictures or sound fits, or 500 ms after its first whole group if none has come. While the source that it would replace is sending there is no hurry. It then has 3 s from that group to show every listed track, since stock publishers add tracks to their catalogs one at a time.

A track that doesn't fit, and is [added seconds later](bugs/late-misfit-takes-the-channel-off-the-air.md), only raises an alarm.

## Cost

A source's route appears when its catalog has come, which is two round trips after its announcement. A publisher whose encoder has not started is shown as missing, not as waiting.
Each shard holds at most 32 MiB for sources on trial. Past that, a track is asked for again once its source has passed.

## The details at 85d7d45d

The manual gives only the outline of these.

**What it enforces**

Where formats are listed, a source has no route and replaces nobody until its catalog has been checked. So one that is refused harms no other, and one whose encoder has yet to start counts as missing. A source that sends no catalog is admitted after its first group. A wrong track that it adds over 3 s after it was admitted only raises `mismatched`.
