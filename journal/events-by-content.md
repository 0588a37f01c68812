# An event is known by its time and content

**The problem.** An edge knew a caption by its source's number, and a number could be used once. So a fresh caption was dropped if a standby counted lower, if a later one had overtaken it, or near a `renumbered`. Each earlier fix had added a rule: learnt offsets between counts, kin, heirs, a former ledger, and a wait for the first pictures. Four tests were still marked for it, and the simulator's judge excused the overtaken ones.

## The design

Package `event` has a ledger of every copy that has been heard, and pairs each sender's copies one to one with those that viewers have had. It sees no routes. An edge's senders are its sources' connections, and a library's are its subscriptions at relays, so both use it. The browser library has a port, and one file of stories holds the two alike.

A copy with no twin is new. It keeps its number if that rises, and otherwise takes the next. The evidence for a twin, best first, is the same words, the same instant, the same timestamp, the same number, and a birth within the skew. A better copy displaces a worse, which is then new after all. Weak evidence counts only between senders whose last twins had nothing better.

## What was tried

| Option | Result |
|---|---|
| Content alone | Not built. The simulator's and the recorded check's sources each word a caption in their own way, so every one would come twice. |
| The likest copy, with no other rule | Passed every existing story, and the four marked ones. But two captioners who divide speech differently were mixed in 3 of 20 runs, even with a first guard. |
| A standby fills in only once the pair has been seen to agree | 3 of 200 such runs had a stray. But by its rule, two sources that send in turn would lose the standby's. Not kept. |
| It fills in unless the pair has been seen to disagree | 6 of 941 captions were strays or lost. Chosen. |
| The same number within the skew always pairs | 5 of 1,500 random pairs lost a caption, where each source had missed one and so their counts met again. With timestamps allowed to deny that, 1 did, which had none. |
| An event that was too old stays a candidate | A wrong guess. The margin for viewers' lines shrinks after a first delivery, so the oldest event of a backlog then came second. Numbers were raised in 13 of 400 seeds, and in 10 of 800 once it counted as given. |
| A standby's new connection pairs with any event in the skew | Seed 7730002392 lost a caption that was dated 450 ms early. A source that has had one twin of an event now gets no other. |
| A pair that was made by time alone stands | Seed 7740001551 lost two captions of a returning standby, which seemed 2.4 s late for a moment. Such a pair is now undone when its date moves. |
| Only births tell the time | Seed 7740000200 repeated a caption, when two restarted counts made one source seem 2 s late. Copies with one number that arrive together now count as of one instant. |

An edge also dated a standby's event by the lead's last, if the lead had passed its number. That made a lower count stale, and is gone. In its place such an event waits until the two have been paired.

## Results

`bench/sim -events -seeds 2500 -first 7750000000`, on seeds that no fix had seen. The new judge excuses no overtaken caption and no `renumbered`.

| Sweep | Seeds that lost an event at c47ae07b | Now |
|---|---|---|
| `-sources mixed -crowded` | 5 | 0 |
| `-sources mixed`, plain, and `-takes` | 0 | 0 |

Of 3,000 more crowded seeds, two lost an event. At 7760030883 a caption went stale while it waited for an earlier number, after an outage, so one that is nearly stale now waits for none. Seed 7760010706 fails at c47ae07b too, and was [mended later](bugs/captions-of-a-late-source-pass-for-fresh.md#a-count-that-had-been-left).

Of the next 2,500, one repeated a caption (7770000229): a renumbering had cleared the ledger up to the budget, and the standby's copy was younger by its skew. The ledger now allows for that.
So did one of the next 5,000 (7780000870): a standby on a new route resent a caption whose twin was dated 0.8 s earlier. One timestamp within 4 s now pairs two copies by any route. The 5,000 after that all passed.

On real processes a standby worded its captions differently and counted two lower. The main source was killed, and 5 s later the viewer's relay.

| Relays | Library | Result |
|---|---|---|
| c47ae07b | either | Two captions lost at the failover, with no signal |
| New | c47ae07b | None lost at the failover, and `renumbered` at the move |
| New | New | Every caption once, under rising numbers |

The recorded check had no breach in five runs with the new library, or in three with c47ae07b's at new relays.

## What it costs

- **Two relays' numbers can differ.** After one raise, consecutive numbers stay raised at that edge until they leap, or nobody there watches. A library of c47ae07b that then moves can miss or repeat as many captions as the raise, where it used to lose that many at the fault or get `renumbered`. Raising numbers for each viewer would avoid it, but viewers share a group's bytes and its place in the cache. Not built.
- **A standby that words its captions otherwise, has no timestamps in common and sends them seconds late** looks like one that counts lower. Time now wins, so a few of its captions can be repeats. Numbers used to win.
- A late caption comes after later ones.
- An edge hashes every source's events, and keeps a minute of them, up to 1,024. With a pair that sends 25 a second, three simulated relays spend 0.2 ms on each, against 0.3 to 0.5 before. At 100 or 1,000 a second it is 0.4 to 0.5 ms, against 0.1 to 0.4 (one run each, on a busy machine).

## The details at 85d7d45d

The manual gives only the outline of these.

**Events**

- **Identity.** An event is known by its time and content, so two sources may word and count it differently. Give both copies the same timestamp if you can.
- **Numbers.** An event keeps its source's number, unless that has been passed. It then takes the next, so numbers always rise, but two relays may differ. Stock clients should subscribe with no start group.
- **Order.** A publisher states the order by opening the events' streams in turn. One that is held up still comes, after later ones, while it is within the budget.
- **Failover.** Every route carries events. The lead's are delivered at once, or after 150 ms if a number is missing before them. One that the lead lacks comes from the standby 150 ms after it was due. A second captioner who divides the speech differently is heard only once the lead has been silent for 2 s.
- **Reconnects.** The Go library resends events of up to 16 KiB for 4 s, with their ages.
