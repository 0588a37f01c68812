"""A secured mesh of real processes, each on a machine of its own, and the record of what happens to it.

A machine is a network namespace. Times given to at() are seconds from the epoch, at which every feed has its picture 0.
"""
import heapq, itertools, json, os, shutil, signal, subprocess, sys, threading, time, traceback, urllib.error, urllib.request

WRAP = 1 << 33
VIDEO = dict(Name='video', Lang='', Dur=40, Size=300)
ENG = dict(Name='audio', Lang='eng', Dur=1024 / 48, Size=30)
DEU = dict(Name='audio-deu', Lang='deu', Dur=1024 / 48, Size=30)
PORT = int(os.environ.get('PORT', 25000))
POOL_HOST, POOL_LINKS = 'edge.test', ['e1', 'e2']
http = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def now():
    return time.time() * 1000


def encode(picture, file):
    """Makes one group of H.264 from one of ffmpeg's pictures."""
    subprocess.run(f'ffmpeg -v error -f lavfi -i {picture}:r=25 -frames:v 50 -c:v libx264 -threads 1 '
                   f'-x264-params aud=1:keyint=50:bframes=0:scenecut=0 -f h264 {file}'.split(), check=True, stdin=subprocess.DEVNULL)


class Release:
    """A program, and the rig as built with its library. name is new or old."""

    def __init__(self, name):
        self.name = name
        self.bin, self.rig = (os.environ[('OLD_' if name == 'old' else '') + k] for k in ('HITLESS', 'RIG'))


class World:
    def __init__(self, relays, links, lineup='', lead=3.0, pool=(), release=None, founder=None):
        """links are (a, b, cost), and a link's one-way delay is half its cost in ms.

        pool names relays of the pool p-*. The mesh begins with release, and with the credentials that founder makes.
        """
        self.release, self.dir = release or Release('new'), os.path.abspath(os.environ['DIR'])
        self.bin, self.rig, self.pool, self.name_server, self.libraries = self.release.bin, Release('new').rig, list(pool), '', {}
        os.makedirs(self.dir, exist_ok=True)
        if os.listdir(self.dir):
            raise RuntimeError(self.dir + ' is not empty')
        os.chdir(self.dir)
        World.current = self
        self.record = open('record.jsonl', 'ab', 0)
        self.procs, self.ids, self.ns, self.cuts, self.jobs, self.crowds = [], {}, {}, {}, [], {}
        self.count, self.lives, self.over = itertools.count(), itertools.count(1), False
        self.net = self.spawn(None, ['nice', '-n', '-10', self.rig, 'net'], None, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self.record)
        self.machine('operator', 'own')
        for name in [*relays, *pool]:
            self.machine(name)
        self.run('init', *(f'{n}={self.ip(n)}:{PORT}' for n in relays), by=founder)
        self.links, self.lineup, self.revoked, self.names = links, lineup, [], list(relays)
        for a, b, cost in links:
            self.wire('delay', a, b, cost * 500 if cost > 1 else 0)
        self.tokens = {k: self.run('token', '--' + k, '/', by=by) for k, by in (('publish', founder), ('watch', founder), ('operate', None))}
        encode('color=s=64x64', 'gop.h264')
        self.relays = {n: Relay(self, n) for n in [*relays, *pool]}
        if pool:
            with open('mesh.yaml', 'w') as f:
                f.write(self.mesh_file())
            for name in pool:
                self.relays[name].certify()
        for r in self.relays.values():
            r.start()
        limit = time.time() + 40
        while not all(r.get('/readyz')[0] == 200 and r.linked() for r in self.relays.values()):
            if time.time() > limit:
                raise RuntimeError('the mesh did not start')
            time.sleep(0.2)
        self.epoch = (now() + lead * 1000) // 2000 * 2000 + 2000
        self.say('world', epoch=self.epoch, relays=self.names, links=links, pool={p: POOL_LINKS for p in pool})
        for r in self.relays.values():
            threading.Thread(target=r.poll, daemon=True).start()

    def say(self, t, **e):
        self.record.write(json.dumps({'t': t, 'at': now(), **e}).encode() + b'\n')

    def run(self, *args, by=None):
        return subprocess.run([by or self.bin, *args], check=True, capture_output=True, text=True).stdout.strip()

    def mesh_file(self, old=False):
        """An old file is from before the line-up was written, and has other costs."""
        text = '# hitless: this file ends with a line of three dots\ndefaults:\n  egress: 1Gbit/s\n'
        text += f'  revoked-tokens: {json.dumps(self.revoked)}\nrelays:\n'
        text += ''.join(f'  {n}: {{address: "{self.ip(n)}:{PORT}", admin: "{self.ip(n)}:{PORT + 1}"}}\n' for n in self.names)
        text += f'  p-*: {{listen: ":{PORT}", admin: ":{PORT + 1}"}}\n' * bool(self.pool)
        text += 'links:\n' * bool(self.links) + ''.join(f'  - {{between: [{a}, {b}], cost: {c + 3 * old}}}\n' for a, b, c in self.links)
        text += ''.join(f'  - {{between: [p-*, {r}]}}\n' for r in POOL_LINKS) * bool(self.pool)
        return text + ('channels:\n' + self.lineup if self.lineup and not old else '') + '...\n'

    def spawn(self, machine, argv, log, **kw):
        kw.setdefault('stdin', subprocess.DEVNULL)
        if log:
            kw.setdefault('stderr', open(log + '.log', 'ab', 0))
            kw.setdefault('stdout', kw['stderr'])
        enter = ['nsenter', '--net=' + self.ns[machine]] if machine else []
        p = subprocess.Popen(['setpriv', '--pdeathsig', 'KILL', *enter, *argv], bufsize=0, **kw)
        self.procs.append(p)
        return p

    def machine(self, name, how='new'):
        if name not in self.ids:
            self.ids[name] = len(self.ids) + 1
            tell(self.net, f'node {self.ids[name]} {how}')
            self.ns[name] = self.net.stdout.readline().decode().strip()
        return name

    def ip(self, name):
        return f'10.9.0.{self.ids[name]}'

    def url(self, scheme, relay):
        return f'{scheme}://{self.ip(relay)}:{PORT}'

    def wire(self, what, a, b, value):
        tell(self.net, f'{what} {self.ids[a]} {self.ids[b]} {value}\n{what} {self.ids[b]} {self.ids[a]} {value}')

    def cut(self, these, those=None, one_way=False):
        """Drops all packets between two sets of machines, and returns what undoes that."""
        those = [m for m in those or self.ids if m not in these and m != 'operator']
        pairs = [(a, b) for a in these for b in those] + [(b, a) for a in these for b in those if not one_way]

        def change(by):
            for a, b in pairs:
                self.cuts[a, b] = self.cuts.get((a, b), 0) + by
                tell(self.net, f'cut {self.ids[a]} {self.ids[b]} {self.cuts[a, b]}')
            self.say('net', what='cut' if by > 0 else 'heal', these=these, those=those if len(those) < 6 else 'rest', one_way=one_way,
                     cuts=[p for p, n in self.cuts.items() if n])
        change(1)
        return lambda: change(-1)

    def viewer(self, name, relays, channels, kind='lib', scheme='tls', machine='home', token='watch', host=None, **more):
        """With host, the viewer is given that name in place of its relays' addresses."""
        if machine not in self.crowds:
            self.crowds[machine] = self.spawn(self.machine(machine), [self.libraries.get(machine, self.rig), 'viewers'], machine, stdin=subprocess.PIPE, stdout=self.record)
            tell(self.crowds[machine], json.dumps(dict(NameServer=self.name_server)))
        job = {**dict(Name=name, Kind=kind, CA='ca.crt', Channels=channels, InOrder=True), **more}
        self.say('viewer', machine=machine, relays=relays, scheme=scheme, token=token, host=host, **job)
        job.update(Token=self.tokens[token], Relays=[self.url('https' if kind == 'hls' else scheme, r) for r in relays])
        if host:
            job.update(Relays=[f'{scheme}://{host}:{PORT}'])
        tell(self.crowds[machine], json.dumps(job, separators=(',', ':')))

    def take(self, relay, ch, source, by=None):
        def ask():
            began = now()
            p = subprocess.run([by or self.bin, 'take', '--json', '--admin', f'{self.ip(relay)}:{PORT + 1}', ch, source or '--auto'],
                               env={**os.environ, 'HITLESS_TOKEN': self.tokens['operate']}, capture_output=True, text=True, timeout=60)
            self.say('take', began=began, relay=relay, ch=ch, source=source, code=p.returncode, text=p.stdout + p.stderr)
        threading.Thread(target=ask, daemon=True).start()

    def revoke(self, token):
        self.revoked.append(self.tokens[token])
        for r in self.relays.values():
            r.write_file()
        self.say('revoke', token=token)

    def t(self):
        return (now() - self.epoch) / 1000

    def at(self, t, f, *args, **kw):
        heapq.heappush(self.jobs, (t, next(self.count), lambda: f(*args, **kw)))

    def after(self, wait, f, *args, **kw):
        self.at(self.t() + wait, f, *args, **kw)

    def until(self, t):
        while self.t() < t:
            if self.jobs and self.jobs[0][0] <= self.t():
                heapq.heappop(self.jobs)[2]()
                continue
            for p in self.procs:
                if getattr(p, 'role', None) and p.poll() is not None:
                    self.say('exit', code=p.returncode, asked=getattr(p, 'asked', None), **p.role)
                    p.role = None
            time.sleep(max(0, min(0.05, t - self.t(), self.jobs[0][0] - self.t() if self.jobs else 1)))

    def close(self):
        if not self.over:
            self.over = True
            self.say('end')
            for p in reversed(self.procs):
                p.kill()
            for p in self.procs:
                p.wait()


def tell(p, line):
    try:
        p.stdin.write(line.encode() + b'\n')
    except OSError:
        pass


def send(p, sig):
    if p and p.poll() is None:
        if sig in (signal.SIGKILL, signal.SIGTERM):
            p.asked = sig.name
        p.send_signal(sig)
        if sig == signal.SIGKILL:
            p.wait()


class Relay:
    def __init__(self, w, name):
        self.w, self.name, self.p, self.old, self.disk = w, name, None, False, 'disk-' + name
        self.release = w.release

    def note(self, what, **e):
        self.w.say('relay', name=self.name, what=what, **e)

    def write_file(self):
        with open(self.disk + '/new', 'w') as f:
            f.write(self.w.mesh_file(self.old))
        os.rename(self.disk + '/new', self.disk + '/mesh.yaml')

    def certify(self):
        self.w.run('certs', self.name, *['--host', POOL_HOST, '--host', self.w.ip(self.name)] * (self.name in self.w.pool))

    def start(self, disk='same'):
        """A relay's disk has only its mesh file and credentials. An empty one is given a new certificate."""
        w = self.w
        if self.p and self.p.poll() is None:
            return w.after(0.2, self.start, disk)
        if disk == 'empty':
            shutil.rmtree(self.disk)
            self.certify()
        if not os.path.exists(self.disk):
            shutil.copytree('relays/' + self.name, f'{self.disk}/relays/{self.name}')
        self.old = disk == 'old'
        self.write_file()
        self.p = w.spawn(self.name, [self.release.bin, 'relay', '--config', self.disk + '/mesh.yaml', '--name', self.name], self.name)
        self.p.role = dict(relay=self.name)
        self.note('start', disk=disk, release=self.release.name)

    def signal(self, what, sig):
        self.note(what)
        send(self.p, sig)

    def kill(self): self.signal('kill', signal.SIGKILL)
    def drain(self): self.signal('drain', signal.SIGTERM)
    def pause(self): self.signal('pause', signal.SIGSTOP)
    def resume(self): self.signal('resume', signal.SIGCONT)

    def get(self, path):
        try:
            with http.open(f'http://{self.w.ip(self.name)}:{PORT + 1}{path}', timeout=1) as r:
                return r.status, r.read()
        except urllib.error.HTTPError as e:
            return e.code, b''
        except Exception:
            return 0, b''

    def linked(self):
        code, body = self.get('/status')
        return code == 200 and len(json.loads(body)['links'] or []) == len(self.w.links) + len(self.w.pool) * len(POOL_LINKS)

    def poll(self):
        while not self.w.over:
            began, ready, (code, body) = now(), self.get('/readyz')[0], self.get('/status?limit=100')
            channels = {c['name']: dict(risks=c['risks'], take=c.get('take', {}).get('source', ''),
                                        routes=[[r['source'], r['state'], r.get('health'), r['hops'], r.get('held_hops'), r['cost']] for r in c['routes'] or []])
                        for c in (json.loads(body)['channels'] or [] if code == 200 else [])}
            self.w.say('status', relay=self.name, began=began, ready=ready, code=code, channels=channels)
            time.sleep(1)


class Channel:
    """One feed. All its sources have the same pictures and timestamps, and label them with their own life."""

    def __init__(self, w, name, tracks=(VIDEO, ENG), pts=90000 * 7200, cues=True, cue_at=None, gop='gop.h264', black='gop.h264'):
        self.w, self.name, self.tracks, self.pts, self.cues, self.cue_at = w, name, list(tracks), pts, cues, cue_at
        self.splices, self.sources, self.catalog, self.gop, self.black = [], [], 0, gop, black

    def source(self, *args, **kw):
        self.sources.append(Source(self, *args, **kw))
        return self.sources[-1]

    def step(self, slot, seconds):
        """From that slot on, the feed's timestamps are moved by so much."""
        self.splices.append([slot, round(seconds * 90000)])
        self.w.say('step', ch=self.name, slot=slot, by=seconds)
        for s in self.sources:
            s.tell('splice %d %d' % tuple(self.splices[-1]))

    def stamp(self, slot):
        return (self.pts + slot * 180000 + sum(by for at, by in self.splices if at <= slot)) % WRAP / 90000

    def new_catalog(self):
        self.catalog += 1
        self.w.say('catalog', ch=self.name, version=self.catalog)
        for s in self.sources:
            s.tell(f'catalog {self.catalog}')


class Source:
    """kind is lib (the Go library), synthetic, pipe or udp (hitless publish), or srt (hitless ingest)."""

    def __init__(self, ch, name, kind, relays, cost=0, skew=0, scheme='tls', tracks=None):
        self.w, self.ch, self.name, self.kind, self.relays, self.cost, self.skew, self.scheme = ch.w, ch, name, kind, relays, cost, skew, scheme
        self.tracks, self.machine = tracks or ch.tracks, ch.w.machine(f'{ch.name}-{name}')
        self.p = self.encoder = None
        self.release, self.blanks = ch.w.release, []
        self.note('define', kind=kind, relays=relays, cost=cost, skew=skew, machine=self.machine, scheme=scheme, tracks=self.tracks)

    def note(self, what, **e):
        self.w.say('source', ch=self.ch.name, name=self.name, what=what, **e)

    def tell(self, line):
        if self.encoder and self.encoder.poll() is None:
            tell(self.encoder, line)

    def rig(self, out, **kw):
        w, c, life = self.w, self.ch, next(self.w.lives)
        w.say('life', life=life, ch=c.name, name=self.name)
        self.encoder = w.spawn(self.machine, [self.release.rig, 'source'], self.machine, stdin=subprocess.PIPE, stdout=w.record, **kw)
        self.tell(json.dumps(dict(
            Ch=c.name, Source=self.name, Token=w.tokens['publish'], CA='ca.crt', Out=out, GOP=c.gop, Black=c.black, Blanks=self.blanks, Cost=self.cost, Life=life,
            StreamID=f'publish:{c.name}:{self.name}:{w.tokens["publish"]}', Relays=[w.url(self.scheme, r) for r in self.relays], Catalog=c.catalog,
            Epoch=w.epoch, Skew=self.skew, Period=2000, PTS=c.pts, Tracks=self.tracks, Splices=c.splices, Cues=c.cues, CueAt=c.cue_at)))

    def start_encoder(self):
        self.rig(f'{self.kind}:127.0.0.1:{PORT + 2}')
        self.note('feed')

    def kill_encoder(self):
        self.note('nofeed')
        send(self.encoder, signal.SIGKILL)

    def start(self):
        w = self.w
        if self.p and self.p.poll() is None:
            return w.after(0.2, self.start)
        flags = ['--ca', 'ca.crt', '--source', self.name, '--cost', str(self.cost)] + [f'--relay={w.url(self.scheme, r)}' for r in self.relays]

        def hitless(*args, **kw):
            return w.spawn(self.machine, [self.release.bin, *args, *flags], self.machine, env={**os.environ, 'HITLESS_TOKEN': w.tokens['publish']}, **kw)
        if self.kind == 'lib':
            self.rig('')
            self.p = self.encoder
        elif self.kind == 'synthetic':
            self.p = hitless('publish', '--synthetic', '--fps', '25', '--bitrate', '100000', self.ch.name)
        elif self.kind == 'pipe':
            send(self.encoder, signal.SIGKILL)
            out, into = os.pipe()
            self.p = hitless('publish', self.ch.name, stdin=out)
            self.rig(f'fds:{into}', pass_fds=[into])
            os.close(out), os.close(into)
        else:
            self.p = hitless(*{'udp': ['publish', '--input', f'udp://127.0.0.1:{PORT + 2}', self.ch.name], 'srt': ['ingest', '--srt', f'127.0.0.1:{PORT + 2}']}[self.kind])
            if self.kind == 'srt' or not self.encoder or self.encoder.poll() is not None:
                send(self.encoder, signal.SIGKILL)
                self.start_encoder()
        self.p.role = dict(ch=self.ch.name, name=self.name, pid=self.p.pid)
        self.note('start', pid=self.p.pid, release=self.release.name)

    def signal(self, what, sig):
        self.note(what)
        send(self.p, sig)

    def kill(self): self.signal('kill', signal.SIGKILL)
    def pause(self): self.signal('pause', signal.SIGSTOP)
    def resume(self): self.signal('resume', signal.SIGCONT)

    def finish(self):
        if self.kind == 'lib':
            self.note('finish')
            self.p.asked = 'SIGTERM'
            self.tell('finish')
        else:
            self.signal('finish', signal.SIGTERM)

    def blank(self, first, until):
        """Its picture is black in those slots."""
        self.blanks.append([first, until])
        self.w.say('blank', ch=self.ch.name, name=self.name, first=first, until=until)
        self.tell(f'blank {first} {until}')

    def stall(self, track=''):
        self.note('stall', track=track)
        self.tell('stall ' + track)

    def unstall(self, how='jump'):
        """how is jump (to the present) or backlog (all that was held up comes at once)."""
        self.note('unstall', how=how)
        self.tell(how)


def main(play):
    """Runs play(), which returns 0 or 1, and exits with that, or with 2 if it could not run."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    code = 2
    try:
        code = play()
    except Exception:
        traceback.print_exc()
    finally:
        if hasattr(World, 'current'):
            World.current.close()
    sys.exit(code)
