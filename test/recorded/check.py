"""Judges a record. It shares no code with the product, and knows a picture by the label in its bytes, not by its number.

A slot is 2 s of a feed, counted from the epoch. What a viewer is owed follows from the faults in the record, not from what it got.
"""
import bisect, collections, json, math, re

PERIOD, SLACK, TICK = 2000, 60, 100
DELAYS = {'srt': 170, 'udp': 50, 'pipe': 50, 'rtmp': 50}  # from the encoder to the publisher
CUES = ('captions', 'scte35')
RULES = {
    'order': 'P1: group numbers only rise',
    'whole': 'P1: a group is whole, undamaged and from one source',
    'twice': 'P1: no picture or sound comes twice, whatever its number',
    'track': 'P1: a group is of the channel, track and language asked for',
    'early': 'P1: early frames have no gaps, and end in their group or a cut',
    'unfinished': 'P1: a stock viewer of whole groups gets no part of a cut group',
    'resume': 'P2: playback resumes within 3 s',
    'skip': 'P2: at most one group is skipped for each fault',
    'planned': 'P2: with no fault, and at failbacks, takes, clean exits and drains, nothing is skipped',
    'stale': 'P3: no group is older than the budget',
    'silent': 'P4: a group or a signal comes within 10 s',
    'ended': 'P4: ended comes only when every source finished cleanly',
    'no-end': 'P4: ended does come then',
    'unavailable': 'P4: no unavailable or too long for a channel that could be served',
    'renumbered': 'hitless publishers keep the numbers going, so no viewer is told renumbered',
    'loop': 'P5: no route has a relay twice',
    'dead-route': 'P5: dead routes vanish',
    'oscillate': 'P5: failback does not oscillate',
    'mid-group': 'P5: a recovered source takes over only between groups',
    'routes': 'a ready relay has a route to every live source in reach',
    'cheapest': 'the taken source, or else the cheapest, is played once all is calm',
    'source': "a group's stated source is true",
    'age': "a group's stated age errs towards older",
    'signal-once': 'a signal is sent once for each change',
    'storm': 'after unavailable, a new request is kept waiting for several seconds',
    'join': 'a joiner gets a group within 4 s of asking',
    'cue-lost': 'a cue that a working source sent arrives',
    'cue-twice': 'no cue comes twice',
    'state': "a state track's latest group reaches every viewer, and an older one never follows it",
    'preview': 'a preview has only its source',
    'access': 'a token for another channel, or a revoked one, gets nothing, and a good one is not refused',
    'take': 'a take reaches every relay, and survives restarts and partitions',
    'risk': 'off_air and no_standby are raised when true, and no risk stands when all is well',
    'hls': 'playlists never go back, and what they list can be fetched',
    'crash': 'no relay or publisher exits unasked, and a clean stop has exit code 0',
    'drain': 'a draining relay fails /readyz, and exits within 30 s',
}


def load(folder):
    return [json.loads(line) for line in open(folder + '/record.jsonl') if line.startswith('{') and line.endswith('}\n')]


class Check:
    rules = RULES

    def __init__(self, events):
        global PERIOD
        PERIOD = next(e.get('period', 2000) for e in events if e['t'] == 'world')
        self.epoch = next(e['epoch'] for e in events if e['t'] == 'world')
        self.end = next((e['at'] for e in events if e['t'] == 'end'), events[-1]['at']) - self.epoch
        self.events = sorted(({**e, 'at': e['at'] - self.epoch} for e in events if e['at'] - self.epoch <= self.end), key=lambda e: e['at'])
        self.by, self.subs = collections.defaultdict(list), collections.defaultdict(list)
        for e in self.events:
            self.by[e['t']].append(e)
            if 'w' in e:
                self.subs[e['w']].append(e)
        self.relays, self.links = self.by['world'][0]['relays'], self.by['world'][0]['links']
        self.pool = self.by['world'][0].get('pool', {})
        self.viewers = {e['Name']: e for e in self.by['viewer']}
        self.lives = {e['life']: e['name'] for e in self.by['life']}
        self.sources = collections.defaultdict(dict)
        for e in self.by['source']:
            if e['what'] == 'define':
                self.sources[e['ch']][e['name']] = e
        self.channels = {ch: sources for ch, sources in self.sources.items() if not ch.startswith('~')}  # the others are slates and recorders
        self.found, self.judged, self.memo = [], collections.Counter(), {}
        self.played = {}
        self.replay()
        for w, events in self.subs.items():
            self.subscription(w, events)
        self.operators()

    def judge(self, rule, ok, at, who, text, since=None, known=None):
        """Nothing is excused. A timing rule gives since, and the reader is told how late the recorder ran from then on."""
        self.judged[rule] += 1
        if not ok:
            late = sum(h['ms'] for h in self.by['hiccup'] if (at if since is None else since) - 1000 < h['at'] and h['at'] - h['ms'] < at and ('of' not in h or '#n.' in who))
            self.found.append((rule, at / 1000, who, f'{text}' + f' [{known}]' * bool(known) + f' [recorder {late:.0f} ms late]' * bool(late)))

    def replay(self):
        """Works out, for each tick, which relays ran, which wires were cut, and which sources were sending."""
        up, cuts, self.states, self.faults, self.changes = {}, frozenset(), [], [], []
        flags = {(c, n): {'down'} for c in self.sources for n in self.sources[c]}
        warm = {}
        events = collections.deque(e for e in self.events if e['t'] in ('relay', 'source', 'net', 'exit', 'step', 'take', 'connected', 'disconnected'))
        life_of = {e['life']: (e['ch'], e['name']) for e in self.by['life']}
        for tick in range(int(self.end / TICK) + 2):
            while events and events[0]['at'] <= tick * TICK:
                e = events.popleft()
                t, what, key = e['t'], e.get('what'), life_of.get(e.get('life')) or (e.get('ch'), e.get('name'))
                self.changes.append((e['at'], key[0]))
                if what in ('kill', 'pause', 'cut', 'stall', 'nofeed'):
                    self.faults.append((e['at'], key[0]))
                if t == 'net':
                    cuts = frozenset(frozenset(p) for p in e['cuts'])
                elif t == 'relay':
                    up[e['name']] = {'start': 'up', 'resume': 'up', 'drain': 'draining'}.get(what)
                elif t == 'exit' and 'relay' in e:
                    if up[e['relay']] == 'draining' or not e['asked']:
                        up[e['relay']] = None
                elif t == 'exit':
                    if not e['asked']:
                        flags[key] = {'down', 'lost'}
                elif t == 'connected':
                    flags[key] -= {'unconnected'}
                    warm[key] = e['at'] + self.warm(2 * PERIOD + 500)
                elif t == 'disconnected':
                    flags[key] |= {'unconnected'}
                elif t == 'source' and what != 'define':
                    kind = self.sources[key[0]][key[1]]['kind']
                    if what == 'start':
                        flags[key] = {'unconnected'} if kind in ('srt', 'rtmp') else flags[key] & {'stall'} if kind == 'udp' else set()
                    flags[key] |= {'kill': {'down', 'lost'}, 'finish': {'down', 'lost' if kind in ('srt', 'rtmp') else 'finished'}}.get(what) or {what} & {'pause', 'stall', 'nofeed'}
                    flags[key] -= {{'resume': 'pause', 'unstall': 'stall', 'feed': 'nofeed'}.get(what)}
                    flags[key] |= {'unconnected'} if what == 'nofeed' and kind in ('srt', 'rtmp') else set()
                    # A source needs a keyframe to begin, and one of MPEG-TS needs two.
                    warm[key] = e['at'] + self.warm(PERIOD + 300 if kind in ('lib', 'synthetic') else 2 * PERIOD + 500)
            side = {r: r for r in self.relays if up.get(r)}
            for _ in self.relays:
                for a, b, _ in self.links:
                    if a in side and b in side and frozenset((a, b)) not in cuts:
                        side[a] = side[b] = min(side[a], side[b])
            for p, neighbours in self.pool.items():  # these carry nothing for other relays
                if up.get(p):
                    side[p] = min([side[r] for r in neighbours if r in side and frozenset((p, r)) not in cuts] or [p])
            self.states.append((side, cuts, {k: frozenset(f or ['warming'] * (tick * TICK < warm.get(k, 0))) for k, f in flags.items()}, dict(up)))
        self.intact = [not cuts and all(r in side for r in self.relays) for side, cuts, _, _ in self.states]

    def warm(self, ms):
        return ms

    def ticks(self, a, b):
        return slice(max(0, int(a / TICK)), max(1, int(b / TICK) + 2))

    def span(self, a, b):
        return self.states[self.ticks(a, b)]

    def reaches(self, state, ch, name, relays, machine=None):
        """Whether the source sends, and any of its relays has a path to any of these."""
        side, cuts, flags, _ = state
        s = self.sources[ch][name]
        sides = lambda m, rs: {side[r] for r in rs if r in side and frozenset((m, r)) not in cuts}
        return not flags[ch, name] and bool(sides(s['machine'], s['relays']) & sides(machine, relays))

    def steady(self, v, ch, a, b):
        """The sources that could serve the viewer all the time from a to b."""
        names = []
        for name in [v['Preview']] if v.get('Preview') else self.sources[ch]:
            key = (ch, name, v['machine'], tuple(v['relays']))
            if key not in self.memo:
                self.memo[key] = [i * TICK for i, s in enumerate(self.states) if not self.reaches(
                    s, ch, name, [r for r in v['relays'] if s[3].get(r) == 'up'], v['machine'])]
            bad = self.memo[key]
            if bisect.bisect_left(bad, a - TICK) == bisect.bisect_right(bad, b + TICK):
                names.append(name)
        return names

    def attached(self, v, a, b):
        """A viewer that knows one relay is owed nothing while it can't reach that, or while TCP backs off afterwards."""
        return v['Kind'] == 'lib' and len(v['relays']) > 1 or all(v['relays'][0] in s[0] and frozenset((v['machine'], v['relays'][0])) not in s[1] for s in self.span(a, b))

    def within(self, times, ch, a, b):
        return [t for t, c in times if c in (None, ch) and a <= t <= b]

    def whole_mesh(self, a, b):
        return all(self.intact[self.ticks(a, b)])

    def troubled(self, ch, a, b):
        return self.within(self.faults, ch, a, b) or any(cuts or any(flags[ch, n] & {'pause', 'stall'} for n in self.sources[ch]) for _, cuts, flags, _ in self.span(a, b)) or \
            any(e['what'] == 'resume' and a <= e['at'] <= b for e in self.by['relay'])

    def subscription(self, w, events):
        v, sub = self.viewers[w.split('#')[0]], events[0]
        ch, track = sub['ch'], sub['track']
        who = f"{ch}/{track} {w} {v['scheme']} {v.get('Delivery') or 'default'} at {','.join(v['relays'])}" + ' preview' * bool(v.get('Preview'))
        stop = min([e['at'] for e in events if e['t'] in ('close', 'lost')] + [self.end, v['at'] + (v.get('Life') or 1e9)])
        groups = [e for e in events if e['t'] == 'group']
        if v['token'] in ('other', 'revoked'):
            limit = min([e['at'] + 3000 for e in self.by['revoke'] if e['token'] == v['token']] or [-1e9])
            return self.judge('access', all(g['at'] < limit for g in groups), stop, who, f"a token that is {v['token']} got groups")
        if v['Kind'] == 'stock':  # by the order in which they finished on the wire, if they came together
            for i in [i for _ in range(4) for i in range(1, len(groups))]:
                if groups[i]['at'] - groups[i - 1]['at'] < 300 and (groups[i]['rank'], groups[i]['seq']) < (groups[i - 1]['rank'], groups[i - 1]['seq']):
                    groups[i - 1], groups[i] = groups[i], groups[i - 1]
        asks = [e['at'] for e in events if e['t'] == 'ask']
        for a, b in zip(groups, groups[1:]):
            asked_again = bisect.bisect(asks, min(a['at'], b['at']) - 50) != bisect.bisect(asks, max(a['at'], b['at'])) and len(asks) > 1
            self.judge('order', b['seq'] > a['seq'] or asked_again, b['at'], who, f"group {b['seq']} follows {a['seq']}")
        for e in events:
            if e['t'] in ('flaw', 'early', 'list'):
                self.judge('hls' if v['Kind'] == 'hls' else 'early', e['t'] != 'flaw', e['at'], who, e.get('text'))
            if e['t'] in ('refused', 'sub'):
                self.judge('access', e['t'] == 'sub', e['at'], who, e.get('text'))
            if e['t'] in ('reset', 'group') and v['Kind'] == 'stock' and v.get('Delivery') not in ('stream', 'low'):
                self.judge('unfinished', e['t'] == 'group' or not e['n'] or e['code'] != 68, e['at'], who, f"{e['n']} frames of {e['seq']}, then a cut")
        self.signals(v, ch, track, who, events, stop)
        if v['Kind'] == 'hls':
            self.playlists(who, events)
        (self.state if track == 'catalog.json' else self.cues if track in CUES else self.media)(v, ch, track, who, events, groups, stop)

    def signals(self, v, ch, track, who, events, stop):
        last = None
        for e in events:
            if e['t'] in ('group', 'early'):
                last = None
            if e['t'] != 'signal':
                continue
            kind, at, text = e['kind'], e['at'], f"{e['kind']}: {e.get('text', '')}"
            if v['Kind'] == 'lib':
                self.judge('signal-once', kind != last, at, who, text + ', again')
            last, lag = kind, v.get('Nap', 0) * 2
            if kind == 'ended':
                # It may be news from a moment ago. An HLS playlist that has ended stays so while a new run begins.
                ok = any(all(f[ch, n] == {'down', 'finished'} or f[ch, n] == {'down'} for n in ([v['Preview']] if v.get('Preview') else self.sources[ch]))
                         for _, _, f, _ in self.span(at - lag - (7000 if v['Kind'] == 'hls' else 1500), at))
                self.judge('ended', ok, at, who, 'ended, while its sources are ' + str({n: sorted(self.span(at, at)[0][2][ch, n]) or 'live' for n in self.sources[ch]}))
            elif kind == 'renumbered':
                self.judge('renumbered', False, at, who, text)
            elif kind in ('unavailable', 'too long'):
                self.judge('unavailable', not self.steady(v, ch, at - 6000 - lag, at) or not self.attached(v, at - 20000, at), at, who, text, at - 8000)
        self.judged['renumbered'] += 1
        refusals = [e['at'] for e in events if e['t'] == 'signal' and e['kind'] == 'unavailable']
        if v['Kind'] == 'stock' and refusals:
            most, at = max((bisect.bisect(refusals, t + 1000) - i, t) for i, t in enumerate(refusals))
            self.judge('storm', most < 10, at, who, f"{most} requests were answered with unavailable in one second, and {len(refusals)} in all")
        over = None
        for i, (side, cuts, f, _) in enumerate(self.states):
            if all(f[ch, n] == {'down', 'finished'} for n in self.sources[ch]):
                over = over or i * TICK
                if i * TICK == over + 8000 and events[0]['at'] < over - 3000 and i * TICK < stop and self.whole_mesh(over - 12000, over + 8000) and not v.get('Nap'):
                    self.judge('no-end', any(e.get('kind') == 'ended' and e['at'] < over + 8000 for e in events), over, who, 'every source finished, and no ended came')
            else:
                over = None

    def labelled(self, v, ch, what, who, g):
        """Checks what any labelled group must have, and returns its source's name."""
        of, kind, life = (g['who'].split('|') + ['', ''])[:3]
        name = life if of == 'synthetic' else self.lives.get(int(life or 0))
        self.judge('track', of in (ch, 'synthetic') and kind == what, g['at'], who, f"group {g['seq']} is of {g['who']}")
        if 'src' in g:
            self.judge('source', g['src'] == name, g['at'], who, f"group {g['seq']} of {name} is said to be of {g['src']!r}")
        if v.get('Preview'):
            self.judge('preview', name == v['Preview'], g['at'], who, f"group {g['seq']} is of {name}")

    def media(self, v, ch, track, who, events, groups, stop):
        sources = self.sources[ch].values()
        spec = next(t for s in sources for t in s['tracks'] if t['Name'] == track)
        kinds, dur, budget = {s['kind'] for s in sources}, spec['Dur'], v.get('Budget') or 4000
        feed, hls, zero = not kinds & {'lib', 'synthetic'}, v['Kind'] == 'hls', round(self.epoch / dur) * ('synthetic' in kinds)
        loose = feed and spec['Lang']  # lost sound is replaced with silence, which has no label
        played = []
        for g in groups:
            if loose and g['first'] < 0 and g['n']:
                continue
            first, last = g['first'] - zero, g['last'] - zero
            slot = round(first * dur / PERIOD)
            want = [math.ceil(slot * PERIOD / dur - 0.001), math.ceil((slot + 1) * PERIOD / dur - 0.001) - 1]
            self.labelled(v, ch, spec['Lang'] or track, who, g)
            self.judge('whole', not g.get('bad') and (not g.get('bare') or loose) and max(abs(first - want[0]), abs(last - want[1])) <= 2 * bool(loose), g['at'], who,
                       f"group {g['seq']} has frames {first}-{last} of {want[0]}-{want[1]} {g.get('bad', '')}")
            if played:
                self.judge('twice', first > played[-1]['to'] - 2 * bool(g.get('bare') or played[-1].get('bare')) or v['Kind'] == 'stock' and g['seq'] <= played[-1]['seq'], g['at'], who,
                           f"group {g['seq']} starts at frame {first}, and group {played[-1]['seq']} went to {played[-1]['to']}")
            if not hls:
                age = g['at'] - slot * PERIOD - min(s['skew'] + DELAYS.get(s['kind'], 0) for s in sources if s['name'] == v.get('Preview', s['name']))
                held = v['Kind'] == 'stock' and any(v['relays'][0] not in s[0] or frozenset((v['machine'], v['relays'][0])) in s[1] for s in self.span(g['at'] - age, g['at']))
                self.judge('stale', age <= budget + SLACK, g['at'], who, f"group {g['seq']} is {age:.0f} ms old", g['at'] - 500, held and "known: a stock viewer's line collapsed")
                if 'age' in g:
                    self.judge('age', g['age'] >= age - 500, g['at'], who, f"group {g['seq']} is {age:.0f} ms old, and said to be {g['age']:.0f}", g['at'] - 500)
            played.append({**g, 'slot': slot, 'to': last})
        self.played[events[0]['w']] = (v, ch, track, who, played, events, stop)
        if v.get('Nap'):
            return
        heard = [events[0]['at']] + [e['at'] for e in events if e['t'] in ('group', 'signal', 'list') and e['at'] < stop] + [stop]
        told = {e['at'] for e in events if e['t'] == 'signal' or e['t'] == 'list' and e['code'] != 200}
        for a, b in zip(heard, heard[1:]):
            own = self.attached(v, a - 12000, b)
            if a not in told and own:
                self.judge('silent', b - a <= 10000 + SLACK, b, who, f'nothing for {b - a:.0f} ms', a)
        began, got = events[0]['at'], played[0]['at'] if played else stop
        if not hls and self.steady(v, ch, began - 4000, began + 4000) and not self.troubled(ch, began - 4000, began + 4000):
            self.judge('join', got - began <= 4000, got, who, f'no first group for {got - began:.0f} ms', began)
        edges = [dict(at=began, slot=None)] + played + [dict(at=stop, slot=None)]
        for a, b in zip(edges, edges[1:]):
            # A source and a path count from 3 s after they recover. Playback then has 3 s from that, or from the latest fault.
            if not hls and self.attached(v, a['at'] - 12000, b['at']):
                starts = [a['at'] + (1000 if a['slot'] is None else 0)] if b['at'] - a['at'] <= 3000 else \
                    sorted(self.within(self.faults, ch, a['at'] + 1000 * (a['slot'] is None), b['at']) + list(range(int(a['at']) + PERIOD, int(b['at']), 200)))
                late = next((t for t in starts if t + 3000 + SLACK < b['at'] and self.steady(v, ch, t - 3000, t + 3000) and not self.within(self.faults, ch, t + 1, t + 3000)), None)
                self.judge('resume', late is None, b['at'], who, f"no group from {a['at'] / 1000:.1f} to {b['at'] / 1000:.1f}, though one was owed by {(late or 0) / 1000 + 3:.1f}", a['at'])
            if a['slot'] is not None and b['slot'] is not None:
                lost, t0, t1 = b['slot'] - a['slot'] - 1, (a['slot'] + 1) * PERIOD, (b['slot'] + 1) * PERIOD
                if self.steady(v, ch, t0 - 3000, t1) and (v['Kind'] == 'lib' or self.steady(v, ch, a['at'] - 12000, t1)):
                    faults = len({round(t / 200) for t in self.within(self.faults, ch, t0 - 1000, t1)}) or lost > 0 and int(bool(self.troubled(ch, t0 - 1000, t1)))
                    self.judge('skip' if faults else 'planned', lost <= faults, b['at'], who, f"{lost} skipped after slot {a['slot']} (group {a['seq']}, then {b['seq']}), with {faults} faults", t0)

    def cues(self, v, ch, track, who, events, groups, stop):
        # A caption is due when it is made. A splice is announced 3 s ahead, and published 0.5 s before its frame.
        due = (lambda idx: idx * 500) if track == 'captions' else (lambda idx: idx * 1000 + 2500)
        got = {}
        for g in groups:
            idx = g['first'] if track == 'captions' else int(g['text'][28:36], 16)
            if track == 'captions':
                self.labelled(v, ch, track, who, g)
            again = idx in got and not (v['Kind'] == 'stock' and got[idx] == g['seq'])
            self.judge('cue-twice', not again, g['at'], who, f"cue {idx} came as group {got.get(idx)} and as {g['seq']}")
            age = g['at'] - due(idx) - 500
            if v['Kind'] == 'lib':
                self.judge('stale', age <= (v.get('Budget') or 4000) + SLACK + 170, g['at'], who, f'cue {idx} is over {age:.0f} ms old', g['at'] - 500)
            got[idx] = g['seq']
        sent = collections.defaultdict(dict)
        for e in self.by['cue']:
            if e['ch'] == ch and e['at'] < due(e['idx']) + 600:
                sent[e['idx']][self.lives[e['life']]] = e['at']
        for idx, by in sent.items():
            t = due(idx)
            if events[0]['at'] + 2500 < t < stop - 4500 and not v.get('Nap') and any(n in self.steady(v, ch, min(at, t - 6000), t + 4000) for n, at in by.items()):
                if self.attached(v, t - 20000, t):
                    self.judge('cue-lost', idx in got, t, who, f"cue {idx}, sent by {' and '.join(by)}, never came" + ' (with no fault)' * (not self.troubled(ch, t - 3000, t + 1000)), t)

    def state(self, v, ch, track, who, events, groups, stop):
        if {s['kind'] for s in self.sources[ch].values()} != {'lib'}:
            marks = [(g['at'], 0) for g in groups if '"audio"' in g['text'] and ('"video"' in g['text'] or ch == 'radio')]
        else:
            marks = [(g['at'], int(m[1]) - 1000) for g in groups if (m := re.search(r'"bitrate":(\d+)', g['text']))]
        changes = [(events[0]['at'], 0)] + [(max(e['at'], events[0]['at']), e['version']) for e in self.by['catalog'] if e['ch'] == ch]
        for at, version in changes:
            if at + 6000 < stop and len(self.steady(v, ch, at - 3000, at + 6000)) == len(self.sources[ch]) and not v.get('Nap') and (
                    v['Kind'] == 'lib' or self.steady(v, ch, events[0]['at'], at)):
                has = [n for t, n in marks if t <= at + 6000][-1:]
                self.judge('state', has and has[0] >= version, at + 6000, who, f'it has version {has}, 6 s after {version}', at)
        for (_, a), (at, b) in zip(marks, marks[1:]):
            self.judge('state', b >= a or len(self.steady(v, ch, at - 3000, at)) < len(self.sources[ch]), at, who, f'version {b} follows {a}')

    def playlists(self, who, events):
        before = None
        for e in events:
            if e['t'] == 'list' and (m := re.search(r'MEDIA-SEQUENCE:(\d+)', e['text'])):
                span = int(m[1]), int(m[1]) + e['text'].count('#EXTINF')
                self.judge('hls', not before or span[0] >= before[0] and span[1] >= before[1], e['at'], who, f'the playlist went from {before} to {span}')
                before = span

    def operators(self):
        for e in self.by['exit']:
            who = e.get('relay') or f"{e['ch']}/{e['name']}"
            calm = 'relay' in e or self.whole_mesh(e['at'] - 15000, e['at']) and not self.within(self.faults, e['ch'], e['at'] - 15000, e['at'])
            self.judge('crash', e['asked'] == 'SIGKILL' or e['asked'] and (e['code'] in (0, -15) or not calm), e['at'], who, f"exit code {e['code']} after {e['asked'] or 'no signal'}")
        for e in self.by['relay']:
            if e['what'] == 'drain' and e['at'] + 31000 < self.end:
                self.judge('drain', any(x.get('relay') == e['name'] and 0 < x['at'] - e['at'] < 31000 for x in self.by['exit']), e['at'], e['name'], 'no exit in 30 s')
        for e in self.by['status']:
            at, relay = e['at'], e['relay']
            if e['code'] != 200 or at < 10000:
                continue
            if all(s[3][relay] == 'draining' for s in self.span(e['began'] - self.epoch - 500, at)):
                self.judge('drain', e['ready'] != 200, at, relay, 'ready while it drains')
            for ch, sources in self.channels.items():
                c, who = e['channels'].get(ch) or dict(routes=[], risks=[], take=''), f'{ch} status of {relay}'
                risks, named = set(c['risks'] or []), {r[0] for r in c['routes']}
                for hops in [h for r in c['routes'] for h in r[3:5] if h]:
                    self.judge('loop', len(set(hops)) == len(hops), at, who, str(hops))
                if e['ready'] != 200:
                    continue
                recent = self.span(at - 10000, at)[::-3][::-1]
                if not all(s[3][relay] == 'up' for s in recent[-12:]):
                    continue
                live = [n for n in sources if all(self.reaches(s, ch, n, self.relays) for s in recent)]
                dead = [n for n in sources if all('down' in s[2][ch, n] for s in recent)]
                whole = self.whole_mesh(at - 6000, at)
                for n in live * whole:
                    self.judge('routes', n in named, at, who, 'no route to ' + n, at - 3000)
                for n in dead:
                    # A flapping source stays advertised for a while, and a killed one on QUIC has to time out.
                    stops = sum((x['ch'], x['name']) == (ch, n) and x['what'] in ('kill', 'finish', 'pause') and at - 80000 < x['at'] < at for x in self.by['source'])
                    wait = 40 if stops >= 3 else 10 if sources[n]['scheme'] in ('tls', 'wss') else 20
                    if all('down' in s[2][ch, n] for s in self.span(at - wait * 1000, at)):
                        self.judge('dead-route', n not in {r[0] for r in c['routes'] if r[1] != 'unstable'}, at, who, f'a route to {n}, {wait} s after it went', at - 3000)
                calm = self.whole_mesh(at - 12000, at) and not self.within(self.changes, ch, at - 12000, at)
                if calm and len(live) == len(sources):
                    self.judge('risk', not risks - {'shared_path'} - ({'no_standby'} if len(live) == 1 else set()), at, who, f'{sorted(risks)}, though all is well', at - 8000)
                elif dead and self.whole_mesh(at - 12000, at) and all('lost' in recent[0][2][ch, n] for n in dead):
                    self.judge('risk', len(sources) - len(dead) > 1 or risks & ({'off_air'} if len(dead) == len(sources) else {'off_air', 'no_standby'}), at, who, f'{sorted(risks)}, with {dead} dead')
                takes = [t for t in self.by['take'] if t['ch'] == ch and t['began'] - self.epoch < at]
                sure = not takes or takes[-1]['code'] == 0 and takes[-1]['at'] < at - 2000 and self.whole_mesh(takes[-1]['began'] - self.epoch - 3000, takes[-1]['at'])
                taken = takes[-1]['source'] if takes else ''
                if whole and sure and live:
                    self.judge('take', c['take'] == taken, at, who, f"the take is {c['take']!r}, not {taken!r}")
                active = {r[0] for r in c['routes'] if r[1] == 'active'}
                # The wait for a failback doubles with each recent failure.
                if calm and sure and active and len(live) == len(sources) > 1 and (taken or ch != 'manual' and len(self.within(self.faults, ch, 0, at)) < 2) and not self.within(self.changes, ch, at - 25000, at):
                    self.judge('cheapest', (best := taken or ('backup' if ch == 'prefer' else 'main')) in active, at, who, f'it plays {active}, not {best}', at - 25000)
        for w, events in self.subs.items():
            ch, v = events[0]['ch'], self.viewers[w.split('#')[0]]
            if events[0]['track'] != 'video':
                continue
            groups = [e for e in events if e['t'] == 'group']
            turns = [b['at'] for a, b in zip(groups, groups[1:]) if a['who'] != b['who']]
            for i, at in enumerate(turns):
                self.judge('oscillate', i < 2 or self.within(self.changes, ch, turns[i - 2] - 4000, at), at, f'{ch} {w}', 'three changes of source with no cause', turns[max(0, i - 2)] - 4000)
                self.judged['mid-group'] += v.get('Delivery') in ('stream', 'low')
            for e in events:
                if (e['t'] == 'cut' or e['t'] == 'reset' and e['code'] == 68) and not v.get('Nap'):
                    again = next((g['who'] for g in groups if g['seq'] == e['seq']), None)
                    was = next((g['who'] for g in events if g['t'] == 'early' and g['seq'] == e['seq']), None) or next((g['who'] for g in groups[::-1] if g['at'] < e['at']), again)
                    self.judge('mid-group', again in (None, was) or self.troubled(ch, e['at'] - 5000, e['at']) or self.within(self.changes, ch, e['at'] - 2500, e['at']), e['at'], f'{ch} {w}',
                               f"group {e['seq']} was cut with no fault", e['at'] - 3000)
