"""judge.py DIR [RULE...] judges a record by the rules of check.py and check_wide.py, and by some more."""
import collections, datetime, importlib, re, sys
import check, check_wide
from check import DELAYS, SLACK

MORE = {
    'resume3': 'P2: a group that ended after the fault is delivered within 3 s of it',
    'return': 'P2: playback is back 3 s after a source or a path has counted, which is 3 s after it recovered',
    'cut': 'P5: early frames are withdrawn only for a fault of their source, a relay or the network',
    'tail': 'P2: a clean end skips nothing, so all viewers get the same last group',
    'same-number': 'a picture has one number at every relay',
    'in-step': 'sound, pictures and cues of one moment have the same timestamp',
    'stamps': "a subscription's timestamps rise",
    'cue-order': 'cues and captions of a calm channel come in order',
    'manual': 'under manual failback, nobody goes back with no take and no fault',
    'hls-late': 'P2 at the relay: a playlist goes on within 3 s of a fault',
    'hls-track': 'the index has every track of a working source',
    'hls-same': 'a segment keeps its place, length and date in a playlist, and a gap stays one',
    'hls-date': 'dates rise, and are the same at every relay',
    'hls-cue': 'each cue is in the playlist once, at the date of its picture',
    'hls-time': "a segment's decode time is after the last one's",
    'thrown': 'the browser library throws nothing',
    'freeze': 'target: a player with 1 s of margin does not freeze',
}


class Rules:
    def __init__(self, events):
        self.rules = {**self.rules, **MORE}
        super().__init__(events)
        self.P = check.PERIOD
        self.numbers, self.dates = {}, {}
        self.eager = Eager(events)
        for item in self.played.values():
            self.more(*item)
        self.steps_in_time()
        self.tails()
        for e in self.by['thrown']:
            self.judge('thrown', False, e['at'], 'node', e['text'][:200])

    def more(self, v, ch, track, who, played, events, stop):
        P, hls, began = self.P, v['Kind'] == 'hls', events[0]['at']
        if ch.startswith('slated') or events[0]['w'].startswith('output'):
            return
        lag = max(s['skew'] + DELAYS.get(s['kind'], 0) for s in self.sources[ch].values())
        renumbered = any(e['t'] == 'signal' and e['kind'] == 'renumbered' and self.subs[e['w']][0]['ch'] == ch for e in self.by['signal'])
        for g in played:
            if not renumbered and len(self.sources[ch]) > 1:
                n = self.numbers.setdefault((ch, g['slot']), g['seq'])
                self.judge('same-number', n == g['seq'], g['at'], who, f"slot {g['slot']} is group {g['seq']}, and elsewhere {n}")
        for a, b in zip(played, played[1:]):
            if 'ts' in a and 'ts' in b:
                self.judge('stamps', b['ts'] > a['ts'], b['at'], who, f"{b['ts']:.0f} follows {a['ts']:.0f}")
            if 'tfdt' in a:
                self.judge('hls-time', b['tfdt'] > a['tfdt'], b['at'], who, f"{b['tfdt']} follows {a['tfdt']}")
        if hls:
            self.lists(v, ch, track, who, played, events, stop)
        if v.get('Nap'):
            return
        for t in sorted({round(t, -1) for t in self.within(self.faults, ch, played[0]['at'] if played else 1e9, stop - 4000 - P)}):
            limit = max(3000, P + 1000) + SLACK + 700 * hls
            if self.steady(v, ch, t - 3000, t + limit) and self.attached(v, t - 12000, t + limit) and any(t - P - 1500 < g['at'] <= t for g in played):
                got = next((g['at'] for g in played if (g['slot'] + 1) * P + lag > t and g['at'] > t), stop)
                others = self.within(self.faults, ch, t + 200, t + limit)
                self.judge('hls-late' if hls else 'resume3', got <= t + limit, got, who, f'{got - t:.0f} ms after the fault at {t / 1000:.2f}', t, others and 'a second fault followed')
        edges = [dict(at=began)] + played + [dict(at=stop)]
        for a, b in zip(edges, edges[1:]):
            wait = max(3000, P + 1000) + SLACK + 700 * hls
            if b['at'] - a['at'] > P + wait and b['at'] > 12000 and self.attached(v, a['at'] - 12000, b['at']):
                t = next((t for t in range(int(a['at']) + P, int(b['at'] - wait), 100) if self.eager.steady(v, ch, t - 3000, t + wait) and not self.within(self.faults, ch, t, t + wait)), None)
                self.judge('return', t is None, b['at'], who, f"no group from {a['at'] / 1000:.1f} to {b['at'] / 1000:.1f}, though one was owed by {((t or 0) + wait) / 1000:.1f}", a['at'])
        if v['Kind'] == 'lib' and v.get('Delivery') not in ('stream', 'low'):
            for a, b in zip(played[1:], played[2:]):
                if b['slot'] == a['slot'] + 1 and self.steady(v, ch, a['at'] - 6000, b['at']):
                    self.judge('freeze', b['at'] - a['at'] < P + 1000, b['at'], who, f"{b['at'] - a['at']:.0f} ms between two groups", a['at'])
        name = lambda g: g['who'].split('|')[-1] if g['who'].startswith('synthetic') else self.lives.get(int(g['who'].split('|')[-1] or 0))

        def harmed(source, a, b):
            return any(a < t <= b and c is None for t, c in self.faults) or not all(self.intact[self.ticks(a, b)]) or any(f[ch, source] - {'warming'} for _, _, f, _ in self.span(a, b))
        if v['Kind'] == 'lib':
            shown = None
            for e in events:
                shown = e if e['t'] == 'early' else shown
                if e['t'] == 'cut' and shown and shown['who']:
                    was, now = name(e if e.get('who') else shown), next((name(g) for g in played if g['seq'] == e['seq']), None)
                    self.judge('cut', was == now or harmed(was, e['at'] - P - 3000, e['at']), e['at'], who, f"{e['n']} frames of group {e['seq']} from {was} were withdrawn, and it came from {now}", e['at'] - 3000)
        if ch == 'manual':
            for a, b in zip(played, played[1:]):
                if (name(a), name(b)) == ('backup', 'main') and a.get('relay') == b.get('relay'):
                    takes = [t for t in self.by['take'] if t['ch'] == ch and t['began'] - self.epoch < b['at']]
                    self.judge('manual', takes or harmed('backup', a['at'] - 2 * P - 3000, b['at']), b['at'], who, f"it went back to main at slot {b['slot']}", a['at'] - 3000)

    def lists(self, v, ch, track, who, played, events, stop):
        P, known, cues = self.P, {}, collections.defaultdict(set)
        for e in events:
            if e['t'] == 'absent':
                self.judge('hls-track', not self.steady(v, ch, e['at'] - 4000, e['at']), e['at'], who, 'it is not in the index')
            if e['t'] != 'list' or not (m := re.search(r'MEDIA-SEQUENCE:(\d+)', e['text'])):
                continue
            n, date, gap, length, last, ids = int(m[1]), None, False, 0, None, collections.Counter()
            for line in e['text'].splitlines():
                if line.startswith('#EXT-X-PROGRAM-DATE-TIME:'):
                    date = datetime.datetime.fromisoformat(line[25:].replace('Z', '+00:00')).timestamp() * 1000 - self.epoch
                elif line.startswith('#EXTINF:'):
                    length = float(line[8:].split(',')[0]) * 1000
                elif line.startswith('#EXT-X-DATERANGE:') and (m := re.search(r'START-DATE="([^"]+)".*SCTE35-\w+=0x(\w+)', line)):
                    ids[int(m[2][28:36], 16)] += 1
                    cues[int(m[2][28:36], 16)].add(round(datetime.datetime.fromisoformat(m[1].replace('Z', '+00:00')).timestamp() * 1000 - self.epoch))
                elif line == '#EXT-X-GAP':
                    gap = True
                elif line and line[0] != '#':
                    now = (line.split('?')[0], gap, round(length), None if date is None else round(date))
                    was = known.setdefault(n, now)
                    if self.attached(v, e['at'] - 14000, e['at']):
                        self.judge('hls-same', was[:2] == now[:2] and abs(was[2] - now[2]) < 30 and abs((was[3] or 0) - (now[3] or 0)) < 100, e['at'], who, f'{n} was {was}, and is {now}')
                    known[n] = now
                    if date is not None:
                        self.judge('hls-date', last is None or date > last, e['at'], who, f'{n} is dated {date:.0f}, after {last}')
                        other = self.dates.setdefault((ch, now[0]), (date, v['relays'][0])) if not gap else (date, '')
                        self.judge('hls-date', abs(other[0] - date) < 100, e['at'], who, f'{now[0]} is dated {date:.0f}, and was {other[0]:.0f} at {other[1]}')
                        last, date = date, date + length
                    n, gap = n + 1, False
            for idx, count in ids.items():
                self.judge('hls-cue', count == 1, e['at'], who, f'cue {idx} is listed {count} times')
        dated = {int(m[1]): now[3] for now in known.values() if (m := re.search(r'\.(\d+)(_\w+)?\.m4s', now[0])) and now[3] is not None}
        slots = {g['slot']: dated.get(g['seq']) for g in played}
        sent = collections.defaultdict(dict)
        for e in self.by['cue']:
            if e['ch'] == ch and e['track'] == 'scte35' and e['at'] < e['idx'] * 1000 + 600:
                sent[e['idx']][self.lives[e['life']]] = e['at']
        for idx, by in sent.items():
            t = idx * 1000 + 3000
            if slots.get(t // P) is None:
                continue
            if idx in cues:
                want = slots[t // P] + t % P
                self.judge('hls-cue', all(abs(d - want) < 100 for d in cues[idx]), t, who, f'cue {idx} is dated {sorted(cues[idx])}, and its picture {want}')
            elif events[0]['at'] + 2500 < t < stop - 6000 and self.attached(v, t - 20000, t + 4000) and any(n in self.steady(v, ch, t - 6500, t + 4000) for n in by):
                self.judge('hls-cue', False, t, who, f'cue {idx} is never listed')

    def steps_in_time(self):
        """A timestamp less the true time of its frame is the same for all that one viewer has of a slot."""
        P, offsets = self.P, collections.defaultdict(dict)
        for v, ch, track, who, played, _, _ in self.played.values():
            dur = next(t for s in self.sources[ch].values() for t in s['tracks'] if t['Name'] == track)['Dur']
            for g in played:
                if 'ts' in g and not g['who'].startswith('synthetic'):
                    offsets[v['Name'], ch, g['slot']][track] = (g['ts'] - g['first'] * dur, g['at'], who)
        for (_, ch, slot), tracks in offsets.items():
            for track, (offset, at, who) in tracks.items():
                if track != 'video' and 'video' in tracks:
                    self.judge('in-step', abs(offset - tracks['video'][0]) < 45, at, who, f"slot {slot} is {offset - tracks['video'][0]:.0f} ms from its picture")
        for w, events in self.subs.items():
            if events[0].get('track') not in check.CUES:
                continue
            name, ch, track = w.split('#')[0], events[0]['ch'], events[0]['track']
            got = [(g['first'] if track == 'captions' else int(g['text'][28:36], 16), g) for g in events if g['t'] == 'group']
            for idx, g in got:
                t = idx * 1000 + 3000
                if track == 'scte35' and 'ts' in g and (picture := offsets.get((name, ch, t // P), {}).get('video')):
                    self.judge('in-step', abs(g['ts'] - t - picture[0]) < 45, g['at'], f'{ch}/scte35 {w}', f"cue {idx} is {g['ts'] - t - picture[0]:.0f} ms from its picture")
            for (a, _), (b, g) in zip(got, got[1:]):
                if not self.troubled(ch, g['at'] - 10000, g['at']) and self.viewers[name]['Kind'] == 'lib':
                    self.judge('cue-order', b > a, g['at'], f'{ch}/{track} {w}', f'{b} follows {a}')

    def tails(self):
        ends = collections.defaultdict(list)
        for v, ch, track, who, played, events, _ in self.played.values():
            for e in events:
                before = [g for g in played if e['at'] - 6000 < g['at'] <= e['at']]
                if e.get('kind') == 'ended' and before and not v.get('Nap') and not v.get('Preview') and self.whole_mesh(e['at'] - 10000, e['at']) and not self.troubled(ch, e['at'] - 10000, e['at']):
                    ends[ch, track].append((e['at'], before[-1]['slot'], who))
        for some in ends.values():
            for at, slot, who in some:
                last = max(s for t, s, _ in some if abs(t - at) < 3000)
                self.judge('tail', slot == last, at, who, f'it ended after slot {slot}, and others after {last}')


class Eager(check.Check):
    """Only the states, with no time for a source to warm up."""
    def warm(self, ms): return 0
    def subscription(self, *_): pass
    def operators(self): pass


class Strict(Rules, check.Check):
    pass


class StrictWide(Rules, check_wide.Wide):
    pass


def judge_of(events):
    mode = next((e['mode'] for e in events if e['t'] == 'run'), '')
    return importlib.import_module(mode).Judge if mode in ('apart', 'tongues') else StrictWide if mode == 'wide' else Strict


def report(folder, rules=None):
    events = check.load(folder)
    c = judge_of(events)(events)
    found, kinds = [f for f in c.found if not rules or f[0] in rules], collections.defaultdict(list)
    for f in sorted(found, key=lambda f: f[1]):
        kinds[f[0], f[2].replace('/', ' ').split()[0]].append(f)
    for (rule, ch), some in sorted(kinds.items()):
        print(f'BREACH {rule} on {ch}, {len(some)} times ({c.rules.get(rule, rule)})')
        for _, at, who, text in some[:40] if rules else list({int(f[1] / 6): f for f in reversed(some)}.values())[::-1][:2]:
            print(f'  {at:6.1f} s  {who}: {text}')
    print(f"{len(c.by['group'])} groups, {len(c.subs)} subscriptions, {len(c.faults)} faults, {len(found)} breaches, {len(c.by['hiccup'])} delays of the recorder")
    print('judged', dict(c.judged))
    return 2 if not c.by['group'] else int(bool(found))


if __name__ == '__main__':
    sys.exit(report(sys.argv[1], sys.argv[2:]))
