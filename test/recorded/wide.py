"""The run of chaos.py, with slates, blank sources, parts, a pool behind a name, MPEG-TS outputs and recorders, which have faults of their own."""
import hashlib, http.client, json, os, re, ssl, subprocess, sys, threading, time
import check_wide
from chaos import LINEUP, LINKS, NAMES, SCHEMES, SPELLS, Chaos
from world import POOL_HOST, PORT, Channel, Source, World, encode, main, now, tell

POOL, SLATED, RECORDED = ['p-1', 'p-2'], ['slated', 'slatedlone'], ['srt', 'udplone']


def make_slate():
    """Its pictures have labels too, so a group that mixes them with a source's is seen."""
    encode('color=blue:s=64x64', 'blue.h264')
    aud = b'\0\0\0\1\x09'
    with open('blue.h264', 'rb') as plain, open('slate.h264', 'wb') as labelled:
        for i, picture in enumerate(plain.read().split(aud)[1:]):
            at, label = re.search(b'\0?\0\0\1[\x65\x41]', picture).start(), b'0123456789abcdef<HL|slate|video|0|%d|0>' % i
            labelled.write(aud + picture[:at] + b'\0\0\0\1\6\5' + bytes([len(label)]) + label + b'\x80' + picture[at:])
    subprocess.run('ffmpeg -v error -r 25 -i slate.h264 -c copy slate.mp4'.split(), check=True, stdin=subprocess.DEVNULL)


class Service(Source):
    """A slate or a recorder. It fails as a source does, and the record lists it under a channel whose name begins with ~."""

    def __init__(self, ch, name, relays, scheme, token, args):
        super().__init__(ch, name, ch.name[1:], relays, scheme=scheme)
        self.token, self.args = token, args

    def start(self):
        w = self.w
        if self.p and self.p.poll() is None:
            return w.after(0.2, self.start)
        self.p = w.spawn(self.machine, [w.bin, *self.args, '--ca', 'ca.crt', *(f'--relay={w.url(self.scheme, r)}' for r in self.relays)],
                         self.machine, env={**os.environ, 'HITLESS_TOKEN': w.tokens[self.token]})
        self.p.role = dict(ch=self.ch.name, name=self.name, pid=self.p.pid)
        self.note('start', pid=self.p.pid)


class Output:
    """hitless watch --output and a receiver. It is started again when its channel has ended."""

    def __init__(self, w, ch, kind, relays, scheme):
        self.w, self.ch, self.kind, self.relays, self.scheme = w, ch, kind, relays, scheme

    def start(self):
        w, n = self.w, next(self.w.count)
        address, self.id = f'127.0.0.1:{PORT + 10 + n}', f'output{n}#0'
        w.say('viewer', Name=f'output{n}', Kind='hls', machine='decoder', relays=self.relays, scheme=self.scheme, token='watch', Delivery=self.kind)
        w.say('sub', w=self.id, ch=self.ch, track='video')
        self.receiver = w.spawn('decoder', [w.rig, 'receiver'], 'decoder', stdin=subprocess.PIPE, stdout=w.record)
        tell(self.receiver, json.dumps(dict(ID=self.id, Kind=self.kind, Address=address)))
        place = f'{self.kind}://{address}' + '?mode=listener' * (self.kind == 'srt')
        self.p = w.spawn('decoder', [w.bin, 'watch', '--ca', 'ca.crt', '--output', place, '--rate', '0.6Mbit/s', *(f'--relay={w.url(self.scheme, r)}' for r in self.relays), self.ch],
                         f'output{n}', env={**os.environ, 'HITLESS_TOKEN': w.tokens['watch']})
        self.tend()

    def tend(self):
        w = self.w
        if self.p.poll() is None:
            return w.after(0.1, self.tend)
        self.receiver.kill()
        if self.p.returncode:
            w.say('ts', w=self.id, text=f'it exited with {self.p.returncode}')
        else:
            w.say('signal', w=self.id, kind='ended')
        w.say('close', w=self.id)
        w.after(8, self.start)


class Rewinder:
    """Reads what a recorder lists, and fetches each segment that is new to it."""

    def __init__(self, w, recorder):
        self.w, self.recorder, self.fetched = w, recorder, set()
        trust = ssl.create_default_context(cafile='ca.crt')
        trust.check_hostname = False  # it has a relay's certificate
        self.http = http.client.HTTPSConnection(w.ip(recorder.machine), PORT, timeout=2, context=trust)

    def get(self, ch, path):
        try:
            self.http.request('GET', f'/hls/{ch}/{path}', headers={'Authorization': 'Bearer ' + self.w.tokens['watch']})
            answer = self.http.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            self.http.close()
            return 0, b''

    def read(self, ch, final=False):
        began, (_, index) = now(), self.get(ch, 'index.m3u8?window=1h')
        name = re.search(r'(?m)^video\.\S+', index.decode())
        code, text = self.get(ch, name[0]) if name else (0, b'')
        if code != 200 and not final:
            return
        uris = [m[2] for m in re.finditer(r'(?m)^(#EXT-X-GAP\n(?:#.*\n)*)?([^#\n].*)$', text.decode()) if not m[1]]
        for uri in uris:
            if final or (ch, uri) not in self.fetched:
                code, body = self.get(ch, uri)
                labels = re.findall(rb'<HL\|([^|]+\|[^|]+\|\d+)\|(\d+)\|', body)
                if code:
                    self.fetched.add((ch, uri))
                    self.w.say('saved', ch=ch, by=self.recorder.name, uri=uri, code=code, sum=hashlib.sha256(body).hexdigest()[:16],
                               who=sorted({who.decode() for who, _ in labels}), frames=[int(i) for _, i in labels])
        self.w.say('listed', ch=ch, by=self.recorder.name, began=began, uris=uris, final=final)

    def follow(self):
        while not self.w.over:
            for ch in RECORDED:
                self.read(ch)
            time.sleep(2)


class Wide(Chaos):
    kinds = dict(Chaos.kinds, slated=['udp', 'srt'], slatedlone=['udp'], dark=['udp', 'srt'], heavy=['lib', 'lib'])
    mode, judge = 'wide', check_wide.Wide

    def world(self):
        w = World(NAMES, LINKS, LINEUP, lead=4, pool=POOL)
        encode('testsrc2=s=128x96', 'lively.h264')
        encode('color=s=128x96', 'black.h264')
        make_slate()
        self.names = w.spawn(w.machine('names'), [w.rig, 'names'], 'names', stdin=subprocess.PIPE)
        tell(self.names, json.dumps(dict(Name=POOL_HOST, Addresses=[w.ip(p) for p in POOL])))
        w.name_server, self.names_down = w.ip('names') + ':53', False
        return w

    def feed(self, name):
        if name == 'dark':
            return Channel(self.w, name, cues=False, gop='lively.h264', black='black.h264')
        return Channel(self.w, name, cues=False) if name in SLATED else super().feed(name)

    def audience(self):
        w, pick, between, rnd = self.w, self.pick, self.between, self.rnd
        super().audience()
        for c in self.feeds:
            w.at(between(6, 8), self.viewer, c.name, 'hls', Parts=True, relays=[pick(['e1', 'e2', *POOL])])
        self.feeds = [c for c in self.feeds if c.name not in SLATED]  # these take no steps, since a slate's group is known by its number
        for ch in self.channels:
            w.at(between(6, 8), self.viewer, ch, 'lib', relays=POOL, host=POOL_HOST, InOrder=False)
        for t in range(12, int(self.length), 6):
            w.at(t + between(0, 6), lambda: self.names_down or self.viewer(pick(list(self.channels)), 'lib', POOL, host=POOL_HOST, InOrder=False, Life=12000))
        w.tokens.update(slate=w.run('token', '--publish', '/', '--watch', '/'))
        w.at(7, self.short_tokens)
        slates, recorders = Channel(w, '~slate'), Channel(w, '~recorder')
        self.slates = [Service(slates, name, rnd.sample(relays, 2), pick(SCHEMES), 'slate', ['publish', '--slate', 'slate.mp4', *SLATED])
                       for name, relays in (('one', ['a1', 'a2']), ('two', ['b1', 'b2']))]
        self.recorders = [Service(recorders, name, relays, pick(SCHEMES), 'watch',
                                  ['record', '--to', 'recordings', '--listen', f':{PORT}', '--config', 'mesh.yaml', '--name', relays[0], *RECORDED])
                          for name, relays in (('one', ['e1', 'a2']), ('two', ['e2', 'b1']))]
        for s in self.slates + self.recorders:
            w.at(between(5, 6), s.start)
        for r in self.recorders:
            threading.Thread(target=Rewinder(w, r).follow, daemon=True).start()
        w.machine('decoder')
        for ch, kind in zip(['udp', 'srt', 'mixlisted', 'srtlone'], rnd.sample(['udp', 'udp', 'srt', 'srt'], 4)):
            w.at(between(6, 8), Output(w, ch, kind, rnd.sample(['e1', 'e2'], 2) + [pick(NAMES[:4])], pick(SCHEMES)).start)

    def short_tokens(self):
        w = self.w
        for token, flags in (('short', []), ('session', ['--hls-session', '1h'])):
            w.tokens[token] = w.run('token', '--watch', 'dark', '--expires', '6s', *flags)
            w.say('expiry', token=token, after=6000)
            self.viewer('dark', 'hls', Parts=True, token=token, Life=30000 * (token == 'short'))

    def faults(self):
        w, pick, between = self.w, self.pick, self.between
        super().faults()
        for t in range(18, int(self.length), 40):
            w.at(t + between(0, 4), self.blank, pick([['main'], ['main'], ['backup'], ['main', 'backup']]) if t > 18 else ['main'])
        for t in range(16, int(self.length), 26):
            w.at(t + between(0, 6), self.outage)
        w.at(between(30, self.length), self.take_slate)
        if self.mix == 'calm':
            return
        for t in range(15, int(self.length), 17):
            w.at(t + between(0, 8), self.source_fault, pick(SPELLS), pick(['kill', 'pause', 'cut', 'finish']), [pick(self.recorders)])
        for t in range(20, int(self.length), 32):
            w.at(t - 3, self.name_server, 12)
            w.at(t + between(0, 4), self.relay_fault, pick(SPELLS), 'drain' if self.mix == 'planned' else None, [pick(POOL)])

    def name_server(self, lasts):
        self.names_down = bool(lasts)
        self.w.say('names', down=self.names_down)
        tell(self.names, 'stop' if lasts else 'start')
        if lasts:
            self.w.after(lasts, self.name_server, 0)

    def blank(self, names):
        slot = int(self.w.t() / 2) + 2
        for s in self.channels['dark'].sources:
            if s.name in names:
                s.blank(slot, slot + 9)

    def outage(self):
        """All the sources of the slate's channels fail, and sometimes a slate too."""
        lasts = self.pick([3, 6, 9, 13])
        for ch in SLATED:
            for s in self.channels[ch].sources:
                self.w.after(self.between(0, 2), self.source_fault, lasts, self.pick(['kill', 'kill', 'pause', 'stall']), [s])
        if self.mix != 'calm' and self.rnd.random() < 0.6:
            self.w.after(self.between(0, lasts), self.source_fault, self.pick(SPELLS), self.pick(['kill', 'pause', 'cut']), [self.pick(self.slates)])

    def take_slate(self):
        self.w.take(self.pick(NAMES), 'slatedlone', 'slate')
        self.w.after(10, self.w.take, self.pick(NAMES), 'slatedlone', '')

    def run(self):
        """At the end both recorders are killed, and one must serve all that either had listed."""
        w, last = self.w, self.recorders[0]
        w.until(self.length + 24)
        for r in self.recorders:
            r.kill()
        w.until(self.length + 25)
        last.start()
        w.until(self.length + 28)
        reader = threading.Thread(target=lambda: [Rewinder(w, last).read(ch, final=True) for ch in RECORDED])
        reader.start()
        w.until(self.length + 30)
        reader.join()


if __name__ == '__main__':
    main(Wide(*sys.argv[1:]).play)
