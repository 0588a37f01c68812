"""The rules for slates, blank sources, parts, sessions, outputs and recordings. All those of check.py apply as well."""
import collections, re
from check import PERIOD, RULES, SLACK, Check

FIRST_NUMBER = 3600  # of slot 0, on a channel with a slate


class Wide(Check):
    rules = {
        **RULES,
        'slate-whole': "a slate's group is whole, and has the number of the time that it covers",
        'slate-gap': 'while a slate runs, viewers get a group for every slot, but for one at a return or a fault',
        'slate-unowed': 'the slate is not shown while a source supplies the channel',
        'slate-taken': 'a take of the slate puts it on the air within two groups',
        'blank-move': 'viewers leave a black source for a partner that shows something',
        'blank-stay': 'nobody moves when both sources are black',
        'blank-risk': 'the risk blank names a black source',
        'one-body': 'no URL has two bodies, at any relay',
        'parts': 'listed parts can be fetched, and add up to their segment',
        'withdrawn': 'a playlist takes back nothing that it has listed',
        'reload': 'a blocking reload is answered within three target durations',
        'session': "an HLS session outlasts its token, and a player without one stops at the token's expiry",
        'output': "an output's counters, clock and timestamps stay steady, no cue comes twice, and it does not fail",
        'recording': 'what a recorder has listed stays listed, with the same bytes, and is whole and in order',
        'recorded': 'a recording has every group that a working recorder was owed',
    }

    def __init__(self, events):
        self.slated = {e['ch'] for e in events if e['t'] == 'source' and e['ch'].startswith('slated')}
        super().__init__(events)
        self.bodies()
        self.blank_risks()
        for ch in {e['ch'] for e in self.by['listed']}:
            self.recording(ch)

    def replay(self):
        super().replay()
        # A blank spell may change the source and raise a risk, but it is no fault, so it excuses no skip.
        for e in self.by['blank']:
            self.changes += [(t, e['ch']) for t in range(e['first'] * PERIOD, (e['until'] + 1) * PERIOD + 1, 1000)]
        self.slate_taken = []  # (channel, from, surely from, surely until, until)
        takes = self.by['take']
        for t in takes:
            if t['source'] == 'slate':
                undo = next((u for u in takes if u['ch'] == t['ch'] and u['at'] > t['at']), None)
                asked = undo['began'] - self.epoch if undo else self.end
                undone = undo and undo['code'] == 0 and self.whole_mesh(asked - 3000, undo['at'])
                sure = t['code'] == 0 and self.whole_mesh(t['began'] - self.epoch - 3000, t['at'])
                self.slate_taken.append((t['ch'], t['began'] - self.epoch, t['at'] if sure else self.end, asked, undo['at'] + 2 * PERIOD if undone else self.end))

    def steady(self, v, ch, a, b):
        """No source is owed to viewers while the slate is taken."""
        return [] if any(c == ch and a < until and since < b for c, since, _, _, until in self.slate_taken) else super().steady(v, ch, a, b)

    def subscription(self, w, events):
        v, ch, track = self.viewers[w.split('#')[0]], events[0]['ch'], events[0]['track']
        who = f"{ch}/{track} {w} at {','.join(v['relays'])}"
        for e in self.by['expiry']:
            if e['token'] == v['token'] == 'short':
                return self.judge('session', all(g['at'] < e['at'] + e['after'] + 3000 for g in events if g['t'] == 'group'), events[-1]['at'], who, 'it plays on an expired token')
        if v['token'] == 'session':
            # A page that has to load the index again needs a new token.
            events = events[:next((i for i, e in enumerate(events) if e.get('index') and e['code'] == 401), None)]
            events += [dict(t='close', at=events[-1]['at'])]
            for e in events:
                if e['t'] == 'list':
                    self.judge('session', e['code'] not in (401, 403), e['at'], who, f"{e['code']} {e['text'][:60]!r}")
        cues = collections.Counter()
        for e in events:
            if e['t'] == 'part' and self.attached(v, e['at'] - 5000, e['at']):
                self.judge('parts', e['ok'], e['at'], who, e['text'])
            elif e['t'] == 'list' and 'took' in e and not e['index'] and self.attached(v, e['at'] - e['took'] - 12000, e['at']):
                self.judge('reload', e['took'] <= 3 * PERIOD + SLACK or e['code'] != 200, e['at'], who, f"it took {e['took']:.0f} ms", e['at'] - e['took'])
            elif e['t'] == 'ts' or e['t'] == 'group' and w.startswith('output'):
                self.judge('output', e['t'] == 'group', e['at'], who, e.get('text'))
            elif e['t'] == 'ts-cue':
                cues[e['idx']] += 1
                self.judge('output', cues[e['idx']] == 1, e['at'], who, f"cue {e['idx']} came twice")
        if v.get('Parts'):
            self.listings(v, who, events)
        super().subscription(w, events)

    def listings(self, v, who, events):
        before = {}
        for e in events:
            if e['t'] != 'list' or not (m := re.search(r'MEDIA-SEQUENCE:(\d+)', e['text'])):
                continue
            if not self.attached(v, e['at'] - e['took'] - 2000, e['at']):
                before = {}
            seq, listed = int(m[1]), collections.defaultdict(list)
            for line in e['text'].splitlines():
                if line.startswith('#EXT-X-PART:'):
                    listed[seq, 'parts'].append(line)
                elif line == '#EXT-X-GAP' or not line.startswith('#'):
                    listed[seq, 'segment'].append(line)
                    seq += not line.startswith('#')
            for (n, kind), was in before.items():
                is_now = listed.get((n, kind), [])
                aged = n < int(m[1]) or kind == 'parts' and not is_now and n < seq - 1
                self.judge('withdrawn', aged or is_now[:len(was)] == was, e['at'], who, f'{n} was {was}, and is {is_now}')
            before = listed

    def bodies(self):
        sums = {}
        for e in self.by['body']:
            self.judge('one-body', sums.setdefault(e['url'], e['sum']) == e['sum'], e['at'], e['url'][5:] + ' ' + e['v'], 'it had other bytes before')

    def media(self, v, ch, track, who, events, groups, stop):
        if ch in self.slated:
            def of_slate(g):  # the slate's sound is silence, which has no label
                return g['who'].startswith('slate|') or track != 'video' and g['first'] < 0 and 'slate' in g.get('src', 'slate')
            self.slate(v, ch, track, who, [{**g, 'slate': of_slate(g), 'slot': g['seq'] - FIRST_NUMBER} for g in groups], events[0]['at'], stop)
            # The sources are judged as if there were no slate. Its groups only count as word from the relay.
            events = [{**e, 't': 'list', 'code': 200} if e['t'] == 'group' and of_slate(e) else e for e in events]
            groups = [g for g in groups if not of_slate(g)]
        if track == 'video' and self.spells(ch):
            self.blanks(v, ch, who, groups)
        super().media(v, ch, track, who, events, groups, stop)

    def slate(self, v, ch, track, who, groups, began, stop):
        for g in groups:
            t = g['slot'] * PERIOD
            if g['slate']:
                oldest = 1e9 if v['Kind'] == 'hls' or not self.attached(v, t, g['at']) else (v.get('Budget') or 4000) + 420 + SLACK  # as if from the latest source
                whole = (g['first'], g['last'], g['n']) == (0, 49, 50) and not g.get('bad') if track == 'video' else 93 <= g['n'] <= 95
                self.judge('slate-whole', whole, g['at'], who, f"group {g['seq']} has {g['n']} frames {g.get('bad', '')}")
                self.judge('slate-whole', 0 <= g['at'] - t <= oldest, g['at'], who, f"group {g['seq']} is {g['at'] - t:.0f} ms old", g['at'] - 500)
                self.judge('slate-unowed', not self.steady(v, ch, t - 3000, t + 3000) or self.troubled(ch, t - 3000, t + 3000), g['at'], who, f"group {g['seq']} is the slate's", t)
            for c, _, since, until, _ in self.slate_taken:
                if c == ch and since + 2 * PERIOD <= t < until - 3000 and self.steady(v, '~slate', since - 3000, t + 3000) and not self.troubled('~slate', since - 3000, t + 3000):
                    self.judge('slate-taken', g['slate'], g['at'], who, f"group {g['seq']} is live", t)
        if v.get('Nap') or not groups:
            return
        for a, b in zip(groups, groups[1:] + [dict(at=stop, slot=int((stop - (v.get('Budget') or 4000) - 1000) / PERIOD), slate=True, seq='the end')]):
            t0, t1 = (a['slot'] + 1) * PERIOD, (b['slot'] + 1) * PERIOD
            finished = any(all('finished' in flags[ch, n] for n in self.sources[ch]) for _, _, flags, _ in self.span(t0 - 3000, t1))
            if not finished and self.steady(v, '~slate', t0 - 6000, t1 + 1000) and self.attached(v, t0 - 12000, t1 + 1000):
                faults = len({round(t / 200) for t in self.within(self.faults, '~slate', t0 - 1000, t1 + 1000)}) or int(bool(self.troubled('~slate', t0 - 1000, t1)))
                returned = any(e['ch'] == ch and e['what'] in ('start', 'resume', 'unstall') and t0 - 6000 < e['at'] < t1 for e in self.by['source'])
                lost = b['slot'] - max(a['slot'], int(began / PERIOD)) - 1  # a joiner is owed the groups that begin after it has asked
                self.judge('slate-gap', lost <= faults + (returned and not b['slate']), b['at'], who, f"{lost} missing between {a['seq']} and {b['seq']}, with {faults} faults", t0)

    def spells(self, ch):
        """Yields each blank spell's first slot, its end, and the sources that were black."""
        spells = collections.defaultdict(set)
        for e in self.by['blank']:
            if e['ch'] == ch:
                spells[e['first'], e['until']].add(e['name'])
        return [(*slots, names) for slots, names in spells.items()]

    def undisturbed(self, ch, a, b):
        """Whether both sources and the mesh worked all that time, and nobody had taken a source."""
        takes = [t for t in self.by['take'] if t['ch'] == ch and t['began'] - self.epoch < b]
        return self.whole_mesh(a, b) and not any(flags[ch, n] for _, _, flags, _ in self.span(a, b) for n in self.sources[ch]) and \
            not self.troubled(ch, a, b) and not any(t['source'] for t in takes)

    def blanks(self, v, ch, who, groups):
        played = [(g['first'] // 50, self.lives.get(int(g['who'].split('|')[-1] or 0)), g['at']) for g in groups]
        for first, until, black in self.spells(ch):
            for (_, was, _), (slot, name, at) in zip(played, played[1:]):
                # It is blank after two groups, and the move takes one or two more.
                if len(black) == 1 and first + 4 <= slot < until and self.undisturbed(ch, (slot - 5) * PERIOD, at):
                    self.judge('blank-move', name not in black, at, who, f'slot {slot} is from {name}, which has been black since {first}', (slot - 5) * PERIOD)
                if len(black) == 2 and first <= slot < until and was == 'main' and self.undisturbed(ch, (slot - 3) * PERIOD, at):
                    self.judge('blank-stay', name == 'main', at, who, f'slot {slot} is from {name}', (slot - 3) * PERIOD)

    def blank_risks(self):
        for ch in {e['ch'] for e in self.by['blank']}:
            for first, until, black in self.spells(ch):
                for e in self.by['status']:
                    at = e['at']
                    if len(black) == 1 and (first + 5) * PERIOD < at < until * PERIOD and e['ready'] == e['code'] == 200 and self.undisturbed(ch, at - 10000, at):
                        self.judge('blank-risk', 'blank' in (e['channels'].get(ch, {}).get('risks') or []), at, f"{ch} status of {e['relay']}", f'no risk, with {black} black', at - 10000)

    def recording(self, ch):
        saved, who = {}, f'{ch} recording'
        for e in self.by['saved']:
            if e['ch'] == ch:
                frames = e['frames'] or [1]
                whole = e['code'] == 200 and len(e['who']) == 1 and e['who'][0].startswith(ch + '|') and frames[0] % 50 == 0 and frames == list(range(frames[0], frames[0] + 50))
                self.judge('recording', whole, e['at'], who, f"{e['uri']} is {e['code']}, with frames {frames[0]}-{frames[-1]} of {e['who']}")
                self.judge('recording', saved.setdefault(e['uri'], e)['sum'] == e['sum'], e['at'], who, f"{e['uri']} has changed")
        lists = [e for e in self.by['listed'] if e['ch'] == ch]
        for e in lists:
            # A recorder takes back none of its own listings, and after a restart it has the other's too.
            before = {uri for x in lists if x['at'] < e['began'] - self.epoch and (e['final'] or x['by'] == e['by']) for uri in x['uris']}
            self.judge('recording', before <= set(e['uris']), e['at'], who, f"{e['by']} no longer lists {sorted(before - set(e['uris']))[:3]}")
            slots = [saved[uri]['frames'][0] // 50 for uri in e['uris'] if saved.get(uri, {}).get('frames')]
            self.judge('recording', slots == sorted(set(slots)), e['at'], who, f"{e['by']} lists slots {slots}")
            if e['final']:
                for slot in range(6, int(e['at'] / PERIOD) - 6):
                    t = slot * PERIOD
                    working = [n for n, r in self.sources['~recorder'].items() if self.steady(r, ch, t - 3000, t + 5000) and not any(f['~recorder', n] for _, _, f, _ in self.span(t, t + 6000))]
                    excused = self.troubled(ch, t - 1000, t + 4000) and (slot - 1 in slots or slot + 1 in slots)
                    if working:
                        self.judge('recorded', slot in slots or excused, t, who, f'slot {slot} is missing, though {working} worked', t - 1000)
