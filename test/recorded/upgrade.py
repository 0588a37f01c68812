"""A mesh goes from the last release to this one, a relay at a time, and back. Sources and viewers are of both releases.

Each way has takes and a failover. Then every relay is killed at once, twice, so that each release starts from only the other's file of takes.
The credentials, and the tokens of sources and viewers, are from the release before the last.
"""
import os, sys
from chaos import LINEUP, LINKS, NAMES, Chaos
from world import Release, World, main


class Upgrade(Chaos):
    kinds = dict(Chaos.kinds, heavy=['lib', 'lib'])
    mode, default_length = 'upgrade', 380

    def world(self):
        self.old, self.new = Release('old'), Release('new')
        w = World(NAMES, LINKS, LINEUP, lead=2, release=self.old, founder=os.environ['OLDEST_HITLESS'])
        w.libraries[self.pick(['home', 'far'])] = self.old.rig
        return w

    def audience(self):
        super().audience()
        for _ in range(8):
            self.w.at(self.between(6, 10), self.viewer, 'heavy')

    def faults(self):
        for s in self.sources:
            s.release = self.pick([self.old, self.new])

    def wait(self, seconds, done=lambda: True):
        """Waits until done, for a minute at most, and then for so long."""
        w, limit = self.w, self.w.t() + 60
        while not done():
            if w.t() > limit:
                raise RuntimeError('a relay was not ready in a minute')
            w.until(w.t() + 0.2)
        w.until(w.t() + seconds)

    def takes(self):
        for c in self.rnd.sample([c for c in self.channels.values() if len(c.sources) == 2], 4):
            self.w.take(self.pick(NAMES), c.name, self.pick(['backup', 'backup', 'main', '']), by=self.pick([self.old, self.new]).bin)
        self.wait(6)

    def failover(self):
        """One source of every pair dies, and comes back as the other release."""
        dying = [self.pick(c.sources) for c in self.channels.values() if len(c.sources) == 2]
        for s in dying:
            s.release = self.old if s.release is self.new else self.new
        self.source_fault(3, 'kill', dying)
        self.wait(9)

    def roll(self, release):
        for i, name in enumerate(self.rnd.sample(NAMES, len(NAMES))):
            r = self.w.relays[name]
            r.drain()
            self.wait(0.3, lambda: r.p.poll() is not None)
            r.release = release
            r.start()
            self.wait(3, lambda: r.get('/readyz')[0] == 200 and r.linked())
            if i == 1:
                self.takes()
            elif i == 3:
                self.failover()

    def restart_all(self, release):
        self.takes()
        relays = self.w.relays.values()
        for r in relays:
            r.kill()
        for r in relays:
            r.release = release
            r.start()
        self.wait(14, lambda: all(r.get('/readyz')[0] == 200 for r in relays))

    def run(self):
        self.w.until(14)
        self.takes()
        self.roll(self.new)
        self.roll(self.old)
        self.restart_all(self.new)
        self.restart_all(self.old)


if __name__ == '__main__':
    main(Upgrade(sys.argv[1], 'planned').play)
