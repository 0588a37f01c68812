# One tracker of breaks, and where a cancellation goes

## The problem

The publisher, which restates open breaks in each group, and HLS each kept one open break. So [nested and adjacent breaks ended each other](bugs/hls-ends-the-wrong-break.md). And [a cancellation that one source missed](bugs/cancelled-break-is-played.md) was lost for both.

## Pairing

`scte35.Breaks` holds a set of cues, and pairs them afresh whenever it is asked. A relay hears a cue on its track, in groups and from either source, in any order, so no state may depend on that order.

- An event is known by its command, its id and its segmentation type. Each descriptor of a section is an event.
- At one instant, ends come before starts.
- A segmentation end closes only the start with its id. Guessing by type would let the end of a cancelled or unseen advert close another.
- A `splice_insert` returns to the network whatever its id, since encoders often give the return an id of its own.
- A cancellation of a break that has begun doesn't end it.
- The cue that is over first is forgotten first. An end is kept for as long as its start's section. The first version forgot it sooner, which would have reopened an advert that began in the same section as its break.

## Cancellations

Cues are published just before their pictures, and cancellations arrive seconds earlier. The options were weighed by reasoning, and only the last was built.

| Option | Outcome |
|---|---|
| Publish it at once | The standby's cue follows it by seconds. SCTE 35 frees an id at its cancellation, so that reads as a new break. |
| Publish it at once, and bar the id for a while | That loses a break which is cancelled and announced again, and the next break of an encoder that has one id. |
| Publish it at the time of the splice that it calls off | Its time says which event is meant, in either order of arrival. |

If the event is announced again for the same time, the cancellation moves 2 s earlier. It then voids nothing, and edges take a partner's later copy for a repeat.
A section that has a time or other events of its own can't move, so its cancellations are copied into a new section.

Two cases are left. A source that missed every announcement publishes the cancellation at once, which doesn't stop a partner that missed the cancellation. And HLS leaves out an event that is announced again for the very time of a section that both cancelled it and began another.

## Cost

Groups restate up to 32 cues, where they restated 8. A break with no end is restated for seven groups longer, so that a relay which joins then lists it as the others do.

## The details at 85d7d45d

The manual gives only the outline of these.

**Cues**

On the track `scte35`, a cue is known by what it says and by its splice time, to within 0.1 s. An immediate cue is a repeat if it comes again within 10 s. A cue that either source has is delivered, unless that source has another feed than the video that plays.

Take the splice time from the frame's timestamp, since its number may have been raised. A joiner gets every cue that is within its budget.

A publisher keeps an announced cue at its picture through a step in the timestamps, and through its sender's reconnect. It leaves out one whose picture passed over 2 s before the input returned.

**Media format**

A cancellation has the time of the splice that it calls off. If one source missed it, you may get that cue as well, so ignore an event that is cancelled at its own time. Where the feed's section has another time, the publisher adds one with just the cancellation.

**Advert cues**

A break's two tags share an `ID`, and breaks may nest or overlap. An end belongs to the start with the same event id and segmentation type. A `splice_insert` whose id matches no start ends the latest `splice_insert` break.
A start stays listed until its end, 10 s past its planned duration, or for 15 minutes if it has none. A break that is cancelled before it begins is not listed.
