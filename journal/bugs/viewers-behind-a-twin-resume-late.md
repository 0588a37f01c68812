# Viewers behind a twin resumed late

**Found by** CI: `TestTwins/twin-transit` failed in about one run of six. An independent test of the system's limits traced it.

**How it showed.** The edges' last transit relay failed, and its twin of the same name had to take over. Viewers resumed after 3.12 to 3.2 s (P2): 5 of 96 times, and 5 of 64.

**Cause.** A relay that is refused for its name waited 1 to 3 s to dial again, as after any refusal that needs an operator. But this one also ends when the other relay dies, and nothing says so. A wait of over 2 s lost the group.

**Fix.** It dials again after 0.15 to 0.45 s. None of 96 takeovers then took over 1.15 s.

**Cost.** While two relays have one name, the refused one costs each neighbour three handshakes a second, where it cost one in 2 s. An alert is raised meanwhile.

**Tests.** `TestARelayThatWasRefusedForItsNameLinksSoonAfterTheOtherGoes` in `internal/session/link`. `TestTwins` no longer excuses a late resumption.
