# A player's playlist after a change of period

## The problem

A relay that saw a publisher return with another `--group` gave each new group the old playlist's next number. [A relay that had missed the change](bugs/relays-disagree-on-a-playlist.md) could not know where that count began.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| The publisher states where its period changed | It would need every earlier change too, and so would a standby. |
| Count from the floor in the player's URL | That is coarse, so that players share URLs. The numbers would leap by up to a fifth. |
| **The URL states the player's period, and a segment is the media in one such period** | It needs nothing but the present groups. |

A group's place comes from its number, and not its timestamp. So groups of 1 s are joined in pairs, at keyframes, whatever their phase.
The period goes in the high bits of the URL's run. An older relay drops a whole `from` that has a letter which it doesn't know, and would then answer the silent rendition with another language.
It takes the larger number for a run that it hasn't seen, as it does a standby's.

A pair can state 2 s and 2.002 s for one count. So periods within 1% differ only if their numbers are over 64 apart, and a URL has no period unless the numbers go by it.

## Cost

- A player from before waits for a whole segment of its own length, where it got each shorter group at once.
- Where neither period is a multiple of the other, most of its segments begin without a keyframe. It then loses up to a group of picture if it changes rendition.
- Any viewer can name a period, so a channel was cut for at most four besides those that its relay saw, and a fifth got 503. [That let one viewer take all the memory](bugs/periods-in-urls-take-all-of-hls-memory.md), and editions now hold no media.
