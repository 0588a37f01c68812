# A sound track's name belongs to one language and role

**Problem.** Sources name sound tracks by position, and edges spliced by name alone. A receiver that started while the English sound was idle published German as `audio`.
On real processes, the mesh then failed back from a healthy English standby to it with no fault, and after a failover the English HLS playlist had German. `mismatched` cleared once only one source was left.

**Decision.** Every relay binds each name to a label, which is a language and a role (`core/naming`). The line-up's label wins, and otherwise the oldest claim in the sources' health records.
An edge asks each source for its own name for that label. The same script now hears English throughout, and silence where no source has English.

| Option | Why not |
|---|---|
| Each splicer keeps the label of its first group | A viewer who moves to a relay that nobody was watching gets the best-ranked source's language. |
| The label in each feed's report | Relays of protocol 4 would drop it, and it shows no other name for the language. Their health records already have the language. |
| The best-ranked source's labels | They change at a failback, which is the fault. |
| Drop a mismatched source's routes | The track would end when the other source finished, though the channel had not. Asking it for a name that it lacks uses the rules for any missing track. |
| Free a name a minute after its last source has gone | A viewer who is told `unavailable` searches other relays, and would be given the new language there. |

A test of a source that changes its language found that cached groups in the old one were served under the new name. A group is now judged by its own header, or else by whether it began before the change.

At first each relay went only by its own memory and the sources' claims. An outside check restarted the main source's sender and then an edge, which bound `audio` to the standby's German, now the older claim.
While any source's names differ from the channel's, ingresses now repeat the channel's in their records, with their ages.

**Cost.** A source that changes a track's language for good leaves that name `unavailable` until the channel ends or the line-up states the language. The catalog lists the track as `audio-deu` meanwhile.
Records are decoded only when they change, and only for channels that have a label.

**Limits, outside the line-up.** Relays can disagree if two mismatched sources start within a link's delay of each other while the channel is watched, or if every ingress of the channel restarts at once.
A stock source has no header in its groups, so frames that it sends before its new catalog has reached the edge go by the old one.

## The details at 85d7d45d

The manual gives only the outline of these.

**Languages**

An audio track's name belongs to one language and role: the line-up's, or else the first that was published under it. If two sources start within a second of each other, the one with the lower `cost` counts as the first. Every relay gives a name the same meaning.

The edge finds that language in each source, whatever the source calls it. If none has it, the track is `unavailable`. Audio with no language tag stands in for any language under its own name, unless the source has an exact match.

A name is freed when the channel ends, or after a minute in which no source has its language. A lost main source holds its names while the standby plays. If a cut had a first source on each side, the older one's names win at the heal.

A subscription keeps the language that it began with until the channel ends, even if its name changes meaning. The libraries and HLS players also keep it when they move to another relay. For that, the libraries need the header that `hitless publish` puts in each group. A stock client that reconnects gets what the name means by then, unless it [names the language](../docs/moq-lite.md#media-format).

Players start with the *main audio*, and `hitless watch` puts it first. That is the first audio track without a role in the line-up, or else in the first source. While its source is lost, they play the picture alone, and another language only on request. If the sources have dropped it, and the line-up does not list it, new viewers start with the first audio that is left.
