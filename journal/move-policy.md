# One policy for moves

**Problem.** The Go library raced eight relays with 200 ms of patience and the browser's three with 300, and only the first ever met a drill. Four faults showed once
viewers had real lines and sites failed in two steps:

| Fault | How it showed | Cause |
|---|---|---|
| A false alarm darkened a narrow line for good | 6 Mbit/s on a line of 10, four relays listed, a pause of 0.5 s: 12 of 12 viewers got nothing more | Every relay that was asked sent its copy. All were stale, the crowded line made the others look silent, and the search never ended. |
| A joiner took 2 s to notice a frozen relay | It resumed after 3.1 s | The relay's promise was for the *next* group, and the limit on lateness needed a history. A joiner's first, old group then spoilt that history. |
| A second relay's `renumbered` ended a healthy watch | In the browser at once; in Go if the next group took over 2 s | Any relay's verdict was taken for the mesh's. `ended` and `too long` had the same fault in both. |
| `unavailable` while a listed relay played | A cut-off site whose last source then died | The search after `unavailable` was the calm one, which reaches three relays in the 2 s that are left. |

## Sharing it

| Option | Outcome |
|---|---|
| Compile the Go policy to WebAssembly | Not built. It puts Go's runtime into every page. |
| Two hand-kept versions, with the same tests written twice | What there was. They had drifted apart in most constants. |
| **Two versions of one pure machine, held to recorded traces** | Chosen. Whole milliseconds and a seeded xorshift make every action and every wake-up time equal, so a replay needs no tolerance. |

The Go tests run the policy against a model of relays and a shared line, assert what a viewer should see, and record the traces. The model is only a few hundred lines,
so the tests of `client` still run the real sessions in virtual time; they passed unchanged on the new policy. Bytes raise no event as they come: each driver counts
them without a lock, and reports them before any other event.

## One copy on the line

| Option | Outcome |
|---|---|
| Ask one relay at a time | Not built. A silent site then costs 200 ms for each of its relays. |
| Close the others as soon as one sends | Not built. A relay that thaws with nine tenths of the group sent would lose to one that has just begun. |
| **Race handshakes and requests; after 100 ms of two copies keep the sounder, then the further on** | Chosen. A request also waits while another copy is doing well. |

`lines/narrow.yaml` went from 12 viewers dark to none frozen or skipping. With whole delivery its hit was 530 ms; with groups sent ahead it was 119, and nobody moved.
A planned move asks just after a delivery, when the least has been sent of the next group. A drain on lines of 1.7 times the bitrate then had a hit of 92 ms.

## Bytes as a sign of life

A pause in bytes that go ahead may be the source's. Taking it for the relay's death would send every viewer of a stalled channel away, so the library only asks for the clock,
after one and a half times the longest pause of the last two groups. A promise in every write would have been quicker by the 0.7 s that an answer is given, but costs a notice for each write.
A group that the relay has vouched for has no such excuse, and 500 ms without bytes is a verdict. Twelve joiners whose relay froze under them had a hit of 315 ms.

## Asking other sites

P4 allows 10 s, and a relay says `unavailable` after 6 to 7.8. Three waves 400 ms apart reach seven relays. A whole list of 60 would be 36 million handshakes when the
hottest channel is really off the air, so relays that the viewer knows to be [its own relay's neighbours](site.md) are passed over.

## Wrong guesses

- **That a relay which has answered but sent nothing for 400 ms has had its turn.** It has to wait for the next group of a channel that nobody there watched. Seven of 30 viewers said
  `unavailable` 2 ms before that group came. Any such relay now gets the overtime.
- **That a state track's group proves that its channel is on the air.** A relay sends the last state and then says `unavailable`, so the search ended and began again once a second, and with waves
  it would have dialled as fast as relays answered. A repeated state now counts only if its request then lasts a second.
- **That a slow handshake is always best left to finish.** One on QUIC that waited 4 s for a paused relay takes that for the round trip, and one lost packet then seems to have stalled it until the dial's
  limit of 10 s, which is when the viewer came back. A viewer that has played now gives a dial 2 s, plus four quick handshakes and its crowd's share.
- **That the browser's MoQ library takes a group's second copy.** It does only if it has already seen the first one's reset, and otherwise drops it unseen. On WebTransport the two race. The library
  now subscribes again when the group after a cut one comes first. With the loss forced, that group was 360 ms late and none was skipped.

## Two faults that only repeated runs showed

| Seen | Cause | Change |
|---|---|---|
| A quarter of the runs of one test dialled once too often | A new spare was sought in the list's order, so first at the relay that had just crashed. Sorting by the roster's back-off did nothing, since a healthy group clears that. | The relay that the viewer had to leave goes last. |
| 18 of 3,000 runs cut early frames with no fault | A group's notice overtook its last bytes after a pause of 0.5 s, which read as a relay frozen in mid-group. A held end is such a pause, so on a busy relay this would have dialled for nothing. | The half second runs from the notice too. None of 1,500 runs then failed. |

## A group that the application never got

In `starved-gateway.yaml` one viewer had neither a group nor a signal for 10.8 s. A group had come 3.9 s old, the policy had delivered it, and the last check of age dropped it 100 ms later.
The policy counted its 8 s from that group. Not counting groups that are nearly stale would say `unavailable` to a viewer whose groups are all like that, so the libraries now tell the policy of the drop.
A second copy of a group from another relay had put the signal off in the same way, and no longer does.
