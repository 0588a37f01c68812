# Where to splice, and on what evidence

## The problem

Two sources cut aligned groups with different bytes. A viewer must get every group whole from one of them, within 150 ms
of its usual time when a source crashes and 250 ms when it goes silent, over paths of up to 80 ms round trip.

## Where

| Option | Why not, or why |
|---|---|
| At a relay near the sources | That relay is a single point of failure, and the path from it to the edge needs a second mechanism. |
| At every hop | A transit relay that mixes sources makes its downstream's cache ambiguous: "group 7" no longer names bytes. Resuming at the next frame, and merging requests, both rest on that name. |
| In the viewer | Stock clients can't, and it doubles the last mile. |
| **At the edge only** | One mechanism covers source, ingress, transit and link faults. It costs one round trip to the standby's ingress, which fits the targets. |

Only the last was built. The others fail on the promises, not on a figure.

## Decisions inside the splicer

**Level-triggered.** The splicer doesn't react to messages. It is woken, reads its feeds' reports and caches, and works
out what should be true. An event-driven splicer would need a case for every order of withdrawal, last frame and link
loss, which travel on different connections. The price is a step that runs more often than needed; frames bypass it.

**A feed names a source's slot, not its connection.** Damping must advertise a flapping source once and then say
nothing, while its feeds still tell when it works. So a feed is keyed by (channel, name, hop list), stays open while the
source is away, and each group carries the *life* that sent it. The same choice removes retry timers: a broken feed
waits for its link, so reselection has nothing to spin on.

**Resumption by inheritance.** One cache for each source, fed by every path, would resume for free. But two relays can
briefly pull one source from each other, and a shared cache would echo frames between them. So each feed has its own
cache, and copies what a sibling holds once, at the moment it asks.

**Silence is judged against the group's deadline.** With whole delivery, a stall early in a group costs nothing until
the group is due. So the threshold is the usual gap plus 55 ms only once the last frame is due, and 300 ms more before.
One tight threshold would hedge on every TCP retransmission; one lax threshold would miss the silent target by itself
(33 + 355 + 80 ms).

**The first whole copy doesn't always win.** A standby may lead by 500 ms, so after any false alarm its copy would be
whole first, and the viewer would switch source for nothing. [switching.md](switching.md) has the rule for when it does.

**A group finished early is suspect.** A publisher that is stopped cleanly mid-group may finish the stream. The ingress
marks a group that has fewer frames than a steady track's usual, and the edge takes another source's longer copy if one comes.

## What failed

The first splicer passed the demo and every kill test, and failed 1.5% of the simulator's seeds. Each of these was a wrong guess.

| Guess | How it showed | Now |
|---|---|---|
| The edge can learn a source's frame gap from the active route. | A source that sends in batches was judged silent, dropped and taken back for ever: 815 of 25,000 seeds once batching was simulated. A standby's gap is unknown until it is too late. | The ingress measures the gap, also while only watched, and reports it. |
| One group shows a track's period. | A standby whose first group was cut short reported 800 ms; a healthy source then looked 8 s late. | A cadence needs two groups that agree, and a steady source's outranks the rest. |
| A standby's progress is enough to detect a slow route. | With the standby stalled too, a link at 90% of the rate was never left. | A group 450 ms later than usual is evidence by itself, and starts detours. |
| Skew can be learnt from when reports arrive. | A slow standby path hid a 498 ms skew, and the edge switched four times. | The sources' own dates give a floor. |
| The largest budget should govern waiting. | One 10 s viewer made the edge wait for a half-speed source's old groups, and starved the 4 s viewers. | Waiting is judged by the ordinary budget. |
| The same, for a short group. | With an HLS viewer on the track, it waited 2.7 s for a longer copy and was lost to the others. | Every wait goes by the ordinary budget, and ends when the other source's copy is short too. |
| Ticking every splicer is cheap. | It was 19% of an edge's CPU with 600 channels. | Each step computes its next deadline. |
