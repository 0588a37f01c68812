# A paused site's links return behind its crowd

**Found by** counting packets by kind in the virtual world.

**How it showed.** After a pause of 6 s, libraries took 10 to 14 s to play again.

**Cause.** The relay answered every piled-up packet and told every viewer that it had nothing. Its links' handshakes waited in that queue, so it had no groups for seconds, and viewers dialled meanwhile.

**Fix.** It says nothing to a crowd until a link has brought a group, and then opens a step for each proof. See [the valve](../valve.md).

**Tests.** `TestASiteThatIsShortOfPacketsClimbsOut/libraries`, and `core/valve`'s.

**Cost.** A crowd learns up to 5 s later that a paused relay is cut off. Spares are refused while handshakes are rationed.
