# The names of sound tracks

## The problem

Sources name sound by its position, so `audio` can be English at one and German at the other. [The first design](languages.md) had each relay bind a name to the first language that it saw.
An independent test showed eleven ways in which that failed. In four, relays disagreed after a restart or a joint start, and a running subscription changed language.

## Options

| Option | Verdict |
|---|---|
| Flood the bindings, or keep them longer | Not built. A cut still has a first source on each side. |
| Let the cheapest known source decide, always | Not built. `audio` would change its meaning whenever the main source restarted in another order, and a stock player that reconnects goes by the name alone. |
| **Each ingress states the names, and a subscription keeps its label** | Chosen. |

## The design

- An ingress writes, in its source's health record, the names under which that source is on the air. It repeats those that it finds, unless its own source is clearly older, or is cheaper and began within a second.
- Every relay computes the names from the sources' last records, lost sources included. So relays with the same records agree.
- A name can still change its meaning, as at a heal. A spliced track keeps the label of its first group, and new viewers get another track.
- Both libraries read the label in each group's header. If it differs, they drop the group and ask for `NAME~in~LANGUAGE`. HLS has the label in each playlist's URL.
- The catalog names the main sound, so no player goes by the order of names.

## Checks

`go test ./internal/core -run TestLanguagesThroughRandomFaults -language-seeds N` gives each source a new order at every start, cuts and restarts relays, and judges by payload. It compares a relay that has just started with the others.
Rerunning the first cases, and two independent tests, then found three faults that it had missed: [silence](bugs/sound-that-the-standby-lacks-stays-silent.md), [no default](bugs/new-viewers-have-no-sound-after-a-new-language.md) and [the wrong first source](bugs/standby-that-starts-a-moment-sooner-names-the-sound.md).

## Cost

Every record of a source with tagged sound now carries the names. A relay of dcde4000 cannot serve `NAME~in~LANGUAGE`, so a library that meets another language there gets no sound from it. A cache must key playlists by `lang`.

## What is open

- A name is kept for a minute after its language has gone, so that a stock player which asks again gets no other. A new viewer who asks for that name looks the same, and waits (`TestANewViewerOfANameGetsItsNewLanguageSoon`). It was ten minutes, since names were worked out only when a record was renewed; the router now has a timer. To free it at once was rejected: a sender that is back with one language too few for a moment would then turn such a player to another.
- Relays of dcde4000 keep no last words. If the only source's relay restarts among those alone, its new viewers get the names afresh (`TestNamesOutlastARestartAmongOlderRelays`). No relay can do better: the old names were only in its memory, and it now gets exactly the messages that it would if that source had always been alone. Only a file could tell, and relays save nothing but takes.
