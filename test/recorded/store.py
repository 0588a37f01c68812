"""Recorders on ext4, through kills, pauses, power cuts and faults of the store. An odd seed has one recorder, and an even seed two.

The recording must have every group that a viewer got, once and rightly dated, and no playlist may change what it has listed.
"""
import datetime, fcntl, hashlib, os, random, re, struct, subprocess, sys, threading, time
import check, wide
from world import PORT, Channel, World, main

CH, TRACKS = 'news', ['video', 'audio']
SHUT_DOWN, WITH_NO_FLUSH = 0x8004587d, struct.pack('I', 2)  # ext4's ioctl, after which all that was not synced is lost
SLACK = 1000  # ms by which a date may be out


def sh(command):
    return subprocess.run(command, shell=True, stdin=subprocess.DEVNULL, capture_output=True).returncode == 0


def insist(command):
    """A volume is busy while a file is open."""
    if not any(sh(command) or time.sleep(0.05) for _ in range(200)):
        raise RuntimeError(command + ' fails')


class Player(wide.Rewinder):
    """Reloads two growing playlists, and fetches each segment that is new to it."""

    def entries(self, link):
        code, text = self.get(CH, link)
        first = re.search(rb'MEDIA-SEQUENCE:(\d+)', text)
        found = re.findall(r'DATE-TIME:(\S+)\n(?:#EXT-X-DATERANGE.*\n)*(#EXT-X-GAP\n)?#EXTINF:(\S+),\n(\S+)', text.decode()) if code == 200 else []
        return [dict(number=int(first[1]) + i, date=datetime.datetime.fromisoformat(date.replace('Z', '+00:00')).timestamp() * 1000, gap=bool(gap), length=length, uri=uri)
                for i, (date, gap, length, uri) in enumerate(found)]

    def links(self):
        index = self.get(CH, f'index.m3u8?start={int(self.w.epoch / 1000)}')[1].decode()
        return {t: m[0] for t in TRACKS if (m := re.search(t + r'\.list[^"\n]+', index))}

    def read(self, links, final=False):
        for track, link in links.items():
            entries = self.entries(link)
            for e in entries:
                code, body = self.get(CH, e['uri']) if not e['gap'] and e['uri'] not in self.fetched else (0, b'')
                if code in (200, 404):
                    self.fetched.add(e['uri'])
                    self.w.say('saved', uri=e['uri'], code=code, sum=hashlib.sha256(body).hexdigest(), frames=[int(i) for i in re.findall(rb'<HL\|[^|]+\|[^|]+\|\d+\|(\d+)\|', body)])
            if entries:
                self.w.say('listed', by=self.recorder.name, track=track, entries=entries, final=final)

    def follow(self):
        while len(links := self.links()) < len(TRACKS):
            time.sleep(0.5)
        while not self.w.over:
            self.read(links)
            time.sleep(0.5)


class Store:
    def __init__(self, seed, _=None):
        self.rnd, self.count, self.length = random.Random(int(seed)), 2 - int(seed) % 2, float(os.environ.get('LENGTH', 180))

    def wait(self, *choices):
        self.w.until(self.w.t() + self.rnd.choice(choices))

    def mount(self):
        insist('mount -o loop,commit=600 disk volume')

    def restart(self, stop):
        stop()
        self.wait(0.3, 3, 8)
        stop.__self__.start()

    def kill(self, r): self.restart(r.kill)
    def stop(self, r): self.restart(r.finish)

    def pause(self, r):
        r.pause(), self.wait(1, 6, 14), r.resume()

    def fill(self, _):
        sh('dd if=/dev/zero of=volume/fill bs=64k; dd if=/dev/zero of=volume/rest bs=1k'), self.wait(5, 20, 45), insist('rm volume/fill volume/rest')

    def freeze(self, _):
        insist('fsfreeze -f volume')
        try:
            self.wait(5, 20)
        finally:
            insist('fsfreeze -u volume')

    def unmount(self, _):
        insist('umount volume'), self.wait(5, 20), self.mount()

    def power(self, _):
        volume = os.open('volume', os.O_RDONLY)
        [r.pause() for r in self.recorders]
        fcntl.ioctl(volume, SHUT_DOWN, WITH_NO_FLUSH), os.close(volume)
        [r.kill() for r in self.recorders]
        insist('umount volume'), self.wait(0.3, 5), self.mount()
        [r.start() for r in self.recorders]

    def play(self):
        w = self.w = World(['a', 'b', 'e'], [('a', 'b', 1), ('a', 'e', 1), ('b', 'e', 1)], lead=0.5)
        insist('mkdir volume && truncate -s 64M disk && mkfs.ext4 -q -m 0 disk'), self.mount()
        channel = Channel(w, CH)
        for i, name in enumerate(['main', 'backup']):
            w.at(0, channel.source(name, ['udp', 'srt'][i], ['ab'[i]]).start)
        recorders = Channel(w, '~recorder')
        self.recorders = [wide.Service(recorders, 'ab'[i], ['ab'[i], 'e'], 'tls', 'watch', ['record', '--to', 'volume/kept', '--listen', f':{PORT}', '--config', 'mesh.yaml', '--name', 'ab'[i], CH])
                          for i in range(self.count)]
        for r in self.recorders:
            w.at(5, r.start)
            threading.Thread(target=Player(w, r).follow, daemon=True).start()
        w.at(10, w.viewer, 'viewer', ['e'], {CH: TRACKS})
        w.until(16)
        faults = []
        while w.t() < self.length:
            faults = faults or self.rnd.sample([self.kill, self.stop, self.pause, self.fill, self.freeze, self.unmount, self.power, self.power], 8)
            w.say('fault', what=faults[-1].__name__)
            faults.pop()(self.rnd.choice(self.recorders))
            self.wait(self.rnd.uniform(6, 9))
        w.say('calm')
        self.wait(8), self.power(None), self.wait(20)
        last = Player(w, self.recorders[-1])
        last.read(last.links(), final=True)
        w.close()
        return report(check.load(w.dir))


def report(events):
    by = {kind: [e for e in events if e['t'] == kind] for kind in ('world', 'sub', 'group', 'saved', 'listed', 'calm', 'fault')}
    epoch, breaches, bodies, had, reached, owed = by['world'][0]['epoch'], [], {}, {}, {}, 0

    def hold(rule, e, text):
        rule or breaches.append(f"{(e['at'] - epoch) / 1000:.1f} s: {text}")
    for e in by['saved']:
        hold(e['code'] == 200 and bodies.setdefault(e['uri'], e)['sum'] == e['sum'], e, f"{e['uri']} gives {e['code']}, or other bytes")
    for e in by['listed']:
        player, last = (e['by'], e['track'], e['final']), e['entries'][-1]['number']
        hold(last >= reached.get(player, 0), e, f'{player} ends sooner than it did')
        reached[player] = last
        for entry in e['entries']:
            before = had.get((player, entry['number']), entry)
            hold(before == entry, e, f'for {player}, {before} became {entry}')
            had[player, entry['number']] = entry
    for track in TRACKS:
        final = next(e for e in by['listed'] if e['final'] and e['track'] == track)
        groups = [(entry, bodies.get(entry['uri'], {}).get('frames') or [-1]) for entry in final['entries'] if not entry['gap']]
        frames = [i for _, frames in groups for i in frames]
        hold(frames == sorted(set(frames)), final, f'{track} has frames twice, or out of order')
        for entry, own in groups:
            made = epoch + own[0] * (40 if track == 'video' else 1024 / 48)
            hold(abs(entry['date'] - made) <= SLACK, final, f"{entry['uri']} is dated {entry['date'] - made:.0f} ms late")
        for (player, _), entry in had.items():
            hold(player[1] != track or entry['gap'] or entry in final['entries'] or player[2], final, f'{entry} is no longer listed')
        subs, frames = {e['w'] for e in by['sub'] if e['track'] == track}, set(frames)
        for g in by['group']:
            if g['w'] in subs and g['at'] < by['calm'][0]['at'] + 15000:
                owed += 1
                hold(frames >= set(range(g['first'], g['last'] + 1)), g, f"the recording lacks group {g['seq']} of {track}")
    hold(owed > 20, by['calm'][0], 'the viewer got too little')
    print(*(f"{(e['at'] - epoch) / 1000:.0f}:{e['what']}" for e in by['fault']))
    print(f"{owed} groups that a viewer got, {len(by['listed'])} playlists, {len(breaches)} breaches", *breaches[:20], sep='\n')
    return int(bool(breaches))


if __name__ == '__main__':
    if not os.environ.get('IN_MOUNTS'):
        os.execvpe('unshare', ['unshare', '--mount', sys.executable, *sys.argv], {**os.environ, 'IN_MOUNTS': '1'})
    main(Store(*sys.argv[1:]).play)
