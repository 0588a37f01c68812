# Two recorders of separate encoders repeat pictures

**Found by** an independent test of the operator's tools.

**How it showed.** Each recorder had one of two unlocked encoders. When the earlier one's recorder came back, the recording had 0.8 s twice.

**Cause.** Both encoders' groups have the same numbers and timestamps, and the first saved copy of each number was listed.

**Fix.** For groups that say that their encoder has its own clock, a recorder looks at the listed copy of the group before. If that is not its own, it leaves the number to its partner until that is 1 s overdue. It then takes over, and leaves out its first group if that came before the partner's was due.

**That fix lost a group** when the later encoder's recorder stopped, in two runs of three of a further test. The earlier encoder's next group has up to a period that is already listed, and pictures can't be cut from a group's start.

| Option | Verdict |
|---|---|
| Keep that group | It is the repeat again. |
| Cut the end of the last listed group | Every group would be listed 4 s later, in case its recorder dies. Not built. |
| **Hand back to the earlier encoder while both run** | The waiting recorder leaves a bid with the time at which its copy came. The other cuts that much from the end of its next group, holds the last picture and silences the sound, and marks the file `_cut`. It cuts a frame or two more, since the exact time repeated one picture in two of three runs. No other is lost, and the later recorder can then stop at no cost. |

**Tests.** `TestTwoRecordersOfSeparateEncodersRepeatNoPictureAndLeaveNoGap`, in `internal/clients/record`.

**Cost, and what is left.** One to five more requests a group on such channels, and a picture that is held for the encoders' offset when the earlier one's recorder returns. When that one stops, the recording skips the offset, as a viewer would. A gap is left only if the other stops within two groups of its return. While both drain a backlog the store's dates say nothing, so copies can still mix. The release before does not list a `_cut` file.
