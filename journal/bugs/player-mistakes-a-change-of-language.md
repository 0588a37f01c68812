# The player's sound or menu is wrong after a change of language

**Found by** an independent test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| When the chosen language went, the player was silent, as it should be, but its menu named another language or was hidden. | The menu made a choice of its own. | It shows the player's: "No sound", beside the languages that are left. |
| The chosen language came under the name that was playing, and there was no sound for good. | The watch was kept, and a watch keeps to its language. | Another language or role gets a new watch. |

**Tests.** "the main sound does not stand in" and "the chosen language gets a new watch", in `web/test/player.test.ts`.
