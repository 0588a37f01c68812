package admin

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/link"
)

func getStatus(t *testing.T, relay Relay, query string) (r report.Report) {
	t.Helper()
	_, body := get(t, relay, "/status?"+query)
	if err := json.Unmarshal([]byte(body), &r); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestHealthRecordsRaiseTheAlarmsOfAChannelThatNobodyWatches(t *testing.T) {
	var (
		video  = health.Track{Name: "video", Video: true, Format: "H.264"}
		small  = health.Track{Name: "video1", Video: true, Format: "H.264"}
		audio  = health.Track{Name: "audio", Format: "AAC 48000 Hz 2 ch"}
		cd     = health.Track{Name: "audio", Format: "AAC 44100 Hz 2 ch"}
		data   = health.Track{Name: "data"}
		untrue = health.Track{Name: "video", Video: true, Format: "H.264", Guessed: true, Contradiction: "its groups last 1s"}
	)
	stalled := func(k health.Track) health.Track { k.Stalled = true; return k }
	named := func(name string, k health.Track) health.Track { k.Name = name; return k }
	in := func(language string) health.Track { k := audio; k.Language = language; return k }
	has := func(tracks ...health.Track) status.Route {
		return status.Route{Record: health.Record{Tracks: tracks}.Encode(), Recorded: time.Now()}
	}
	counts := func(at float64, ago time.Duration) status.Route {
		r := has(health.Track{Name: "video", Count: health.Count{At: at, Period: 2 * time.Second, Slack: time.Second}})
		r.Recorded = r.Recorded.Add(-ago)
		return r
	}
	waiting := status.Route{Record: health.Record{Waiting: true}.Encode()}
	well, month := has(audio, video), 30*24*time.Hour
	for name, c := range map[string]struct {
		sources       []status.Route
		risks, reason string
	}{
		"a sound pair":             {[]status.Route{well, well}, "", ""},
		"behind an old relay":      {[]status.Route{well, {}}, "", ""},
		"a pair with no catalogs":  {[]status.Route{has(), has()}, "", ""},
		"a third that has stalled": {[]status.Route{well, well, has(stalled(audio), stalled(video))}, "", ""},
		"one declares more":        {[]status.Route{well, has(audio, data, video)}, "", ""},
		"alone":                    {[]status.Route{well}, "no_standby", "s0 is the only source"},
		"a hung standby":           {[]status.Route{well, has(audio, stalled(video))}, "no_standby", "s1 has stalled on video"},
		"hung, beside an unknown":  {[]status.Route{{}, has(audio, stalled(video))}, "no_standby", "s1 has stalled on video"},
		"each lacks half":          {[]status.Route{has(stalled(audio), video), has(audio, stalled(video))}, "no_standby", "s0 has stalled on audio; s1"},
		"neither has had input":    {[]status.Route{waiting, waiting}, "off_air", "No source is sending."},
		"a standby with no input":  {[]status.Route{well, waiting}, "no_standby", "s1 is connected, but has had no input"},
		"a standby with no tracks": {[]status.Route{well, has()}, "no_standby", "s1 is connected, but"},
		"a standby with no group":  {[]status.Route{well, has(audio, health.Track{Name: "video", Starting: true})}, "no_standby", "s1 has yet to send"},
		"neither has made a group": {[]status.Route{has(health.Track{Name: "video", Starting: true}), waiting}, "off_air no_standby", "No source has sent a whole group"},
		"one has only just come":   {[]status.Route{{RecordDue: true}, waiting}, "off_air", "No source is sending."},
		"a standby that flaps":     {[]status.Route{well, {State: "unstable"}}, "no_standby", "s1 keeps disconnecting"},
		"both hung":                {[]status.Route{has(stalled(video)), has(stalled(video))}, "off_air", "No source is sending."},
		"sound alone":              {[]status.Route{has(audio, stalled(video))}, "off_air silent_track no_standby", "a picture"},
		"no sound":                 {[]status.Route{has(stalled(audio), video), has(stalled(audio), video)}, "silent_track", "sending audio"},
		"one rendition":            {[]status.Route{has(video, stalled(small)), has(video, stalled(small))}, "silent_track", "sending video1"},
		"another sample rate":      {[]status.Route{well, has(cd, video)}, "mismatched", "48000 Hz 2 ch from s0, but AAC 44100"},
		"another language":         {[]status.Route{has(in("eng")), has(in("deu"))}, "mismatched", `"eng" from s0, but in "deu" from s1`},
		"other names for the same languages": {[]status.Route{
			has(in("eng"), named("audio1", in("deu"))),
			{Record: has(in("deu"), named("audio1", in("eng"))).Record, OwnNames: map[string]string{"audio": "audio1", "audio1": "audio"}},
		}, "", ""},
		"two spellings":                  {[]status.Route{has(in("ger")), has(in("de"))}, "", ""},
		"a survivor in another language": {[]status.Route{{Record: has(in("deu")).Record, Mismatches: []string{"The track audio is wrong"}}}, "no_standby mismatched", "The track audio is wrong."},
		"one names its language":         {[]status.Route{has(in("eng")), has(audio)}, "", ""},
		"a missing track":                {[]status.Route{has(video), well}, "mismatched", "s0 lacks the track audio"},
		"a false declaration":            {[]status.Route{well, has(audio, untrue)}, "contradicted", "s1, track video: its groups last 1s."},
		"one feed that has restarted":    {[]status.Route{shifted(0, time.Minute), shifted(time.Hour, time.Minute)}, "misaligned", "only by the clock"},
		"both, a moment apart":           {[]status.Route{shifted(0, time.Second), shifted(time.Hour, time.Second)}, "", ""},
		"counts of two ages":             {[]status.Route{counts(1000, time.Hour), counts(2800.3, 0)}, "", ""},
		"a month's drift":                {[]status.Route{counts(0, month), counts(month.Seconds()/2+100, 0)}, "", ""},
		"a wrap of MPEG-TS apart":        {[]status.Route{counts(1000, 0), counts(48722, 0)}, "misaligned", "95444 s apart"},
	} {
		for i := range c.sources {
			c.sources[i].Channel, c.sources[i].Source = "c", fmt.Sprint("s", i)
		}
		got := getStatus(t, fakeRelay{routes: c.sources}, "").Channels[0]
		reasons := strings.Join(got.Reasons, " ")
		if fmt.Sprint(got.Risks) != "["+c.risks+"]" || !strings.Contains(reasons, c.reason) || c.reason == "" && reasons != "" {
			t.Errorf("%s: %v %q", name, got.Risks, reasons)
		}
	}
}

func TestAStandbyThatIsTooLateToUseIsARiskWhereNobodyWatches(t *testing.T) {
	// Each count may be out by its slack, and both records are as old as they get.
	const out = 2 * health.LeastSlack
	for late, want := range map[time.Duration]string{650*time.Millisecond + out: "[]", 2*time.Second - out: "[misaligned]"} {
		var pair []status.Route
		for source, behind := range map[string]time.Duration{"main": 0, "backup": late} {
			video := health.Track{Name: "video", Count: health.Count{At: 1000, Period: 2 * time.Second, Slack: health.LeastSlack}.After(-behind)}
			record := health.Record{Tracks: []health.Track{video}}.Encode()
			pair = append(pair, status.Route{Channel: "c", Source: source, Record: record, Recorded: time.Now().Add(-health.Renewal)})
		}
		if risks := getStatus(t, fakeRelay{routes: pair}, "").Channels[0].Risks; fmt.Sprint(risks) != want {
			t.Errorf("a standby that seems %v late raises %v", late, risks)
		}
	}
}

func TestOneSourceAtTwoIngressesIsNoPair(t *testing.T) {
	r := status.Route{Channel: "c", Source: "main", Record: health.Record{Tracks: []health.Track{{Name: "video"}}}.Encode()}
	if got := getStatus(t, fakeRelay{routes: []status.Route{r, r}}, "").Channels[0]; fmt.Sprint(got.Risks) != "[no_standby]" {
		t.Errorf("%v %q", got.Risks, got.Reasons)
	}
}

func TestSourcesAreCountedAndListedWithTheirHealthAndTiming(t *testing.T) {
	var relay fakeRelay
	for _, k := range []health.Track{{}, {Guessed: true}, {Stalled: true}} {
		relay.routes = append(relay.routes, status.Route{Channel: "c", Record: health.Record{Tracks: []health.Track{k}}.Encode()})
	}
	relay.routes = append(relay.routes, status.Route{Channel: "c"})
	for path, wants := range map[string][]string{
		"/metrics": {`{health="working"} 2`, `{health="stalled"} 1`, `{health="unknown"} 1`, "sources_guessed 1"},
		"/routes":  {`"timing":"guessed","health":"working"`, `"timing":"declared","health":"stalled"`},
	} {
		_, body := get(t, relay, path)
		for _, want := range wants {
			if !strings.Contains(body, want) {
				t.Errorf("%s lacks %s", path, want)
			}
		}
	}
}

func TestAChannelThatLostEverySourceStaysAtRisk(t *testing.T) {
	if r := getStatus(t, fakeRelay{lost: []string{"c"}}, ""); r.Totals.AtRisk != 1 || r.Totals.Risks[report.OffAir] != 1 {
		t.Errorf("%+v", r.Totals)
	}
}

func TestTheFilterIgnoresCaseAndTheChosenChannelIgnoresTheFilter(t *testing.T) {
	r := getStatus(t, troubled(), "match=LON&limit=1&channel=idle")
	if r.Matching != 1 || r.Channels[0].Name != "lone" || r.Chosen == nil || r.Chosen.Name != "idle" {
		t.Errorf("%+v, %+v", r.Channels, r.Chosen)
	}
}

func TestTheFilterTakesAPathWithItsSlashes(t *testing.T) {
	for _, match := range []string{"/lone", "lone/"} {
		if r := getStatus(t, troubled(), "match="+match); r.Matching != 1 {
			t.Errorf("%s matches %d channels", match, r.Matching)
		}
	}
}

func TestARelayThatVanishedIsMissedUnlessTheMeshFileDroppedIt(t *testing.T) {
	topology := route.Topology{Relays: []route.Relay{{Name: "a"}}, Lost: []string{"b"}}
	if got := relays(topology, nil, Process{}); len(got) != 2 || got[1].State != "unreachable" {
		t.Errorf("with no mesh file: %+v", got)
	}
	if got := relays(topology, nil, Process{Sites: map[string]string{"a": ""}}); len(got) != 1 {
		t.Errorf("with one: %+v", got)
	}
}

func TestADeadPeerIsCountedWhicheverEndDialled(t *testing.T) {
	topology := route.Topology{
		Relays: []route.Relay{{Name: "a"}, {Name: "back"}}, Lost: []string{"caller"},
		Failures: map[route.Part]time.Time{{A: "a", B: "back"}: {}, {A: "a", B: "caller"}: {}, {A: "a", B: "drained"}: {}},
	}
	links := []link.Status{{Peer: "back", Up: true}, {Peer: "dialled"}}
	for want, p := range map[string]Process{
		"back up, caller down, dialled down, ": {Name: "a"},
		"back up, dialled down, van down, ":    {Name: "a", Sites: map[string]string{"a": ""}, Callers: []string{"back", "van"}},
	} {
		got := ""
		for _, peer := range peers(topology, links, p) {
			got += peer.Name + " " + peer.State + ", "
		}
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if got := relays(topology, links, Process{}); len(got) != 4 || got[3].Name != "dialled" || got[3].State != "unreachable" {
		t.Errorf("the relays are %+v", got)
	}
}

func TestSourcesThatVanishedAreCounted(t *testing.T) {
	if _, body := get(t, fakeRelay{lostSources: 2}, "/metrics"); !strings.Contains(body, `hitless_sources{health="lost"} 2`) {
		t.Error("they are not in the metrics")
	}
}

func TestThePathsThatWereTriedToAStalledSourceAreListedAsOne(t *testing.T) {
	for stalled, want := range map[bool]int{true: 1, false: 3} {
		record := health.Record{Tracks: []health.Track{{Stalled: stalled}}}.Encode()
		relay := fakeRelay{routes: []status.Route{{Channel: "c", Source: "s", Hops: []string{"a", "in"}, Record: record}}, tracks: []status.Track{{Channel: "c"}}}
		for _, via := range []string{"x", "y", "z"} {
			relay.tracks[0].Feeds = append(relay.tracks[0].Feeds, status.Route{Source: "s", State: "failed", Hops: []string{"a", via, "in"}})
		}
		if got := getStatus(t, relay, "").Channels[0].Routes; len(got) != want {
			t.Errorf("stalled %v: %+v", stalled, got)
		}
	}
}

func TestATrackThatNoSourceListsIsARiskOnlyWhileAViewerWaitsForIt(t *testing.T) {
	video, audio, second := health.Track{Name: "video", Video: true}, health.Track{Name: "audio"}, health.Track{Name: "audio1"}
	has := func(tracks ...health.Track) string { return health.Record{Tracks: tracks}.Encode() }
	for name, c := range map[string]struct {
		standby       string // its record
		viewers, taps int
		risks, state  string
	}{
		"nobody waits":         {has(audio, video), 0, 0, "[]", "idle"},
		"HLS keeps it":         {has(audio, video), 1, 1, "[]", "idle"},
		"a viewer waits":       {has(audio, video), 2, 1, "[off_air]", "failed"},
		"a source lists it":    {has(audio, second, video), 0, 0, "[off_air]", "failed"},
		"a source may have it": {"", 0, 0, "[off_air]", "failed"},
	} {
		relay := fakeRelay{
			routes: []status.Route{{Channel: "c", Source: "main", Hops: []string{"a"}, State: "idle", Record: has(audio, video)}, {Channel: "c", Source: "backup", Record: c.standby}},
			tracks: []status.Track{{
				Channel: "c", Track: "audio1", Condition: "unavailable", Viewers: c.viewers, Taps: c.taps,
				Feeds: []status.Route{{Source: "main", Hops: []string{"a"}, State: "failed"}},
			}},
		}
		if got := getStatus(t, relay, "").Channels[0]; fmt.Sprint(got.Risks) != c.risks || got.Routes[0].State != c.state {
			t.Errorf("%s: %v, and a route is %s", name, got.Risks, got.Routes[0].State)
		}
	}
}

func TestAChannelOfSoundAloneIsNotOffTheAirForALanguageThatOnlyHLSKeeps(t *testing.T) {
	for _, gone := range []string{"audio1", "french"} {
		t.Run(gone, func(t *testing.T) {
			relay := fakeRelay{
				routes: []status.Route{{Channel: "c", Record: health.Record{Tracks: []health.Track{{Name: "audio"}}}.Encode()}},
				tracks: []status.Track{{Channel: "c", Track: gone, Condition: "unavailable", Viewers: 1, Taps: 1, Sound: true}},
			}
			if r := getStatus(t, relay, ""); r.Totals.Risks[report.OffAir] != 0 {
				t.Errorf("the channel is off the air: %+v", r.Totals)
			}
		})
	}
}

func TestHLSPlayersWhoseSourcesHaveNoPictureLeftAreOffTheAir(t *testing.T) {
	relay := fakeRelay{
		routes: []status.Route{{Channel: "c", Record: health.Record{Tracks: []health.Track{{Name: "audio"}}}.Encode()}},
		tracks: []status.Track{{Channel: "c", Track: "video", Condition: "unavailable", Viewers: 1, Taps: 1}},
	}
	if r := getStatus(t, relay, ""); r.Totals.Risks[report.OffAir] != 1 {
		t.Errorf("%+v", r.Totals)
	}
}

func TestAFlappingSourceThatListsNoTrackDoesNotClearOffAir(t *testing.T) {
	routes := []status.Route{
		{Channel: "c", Source: "main", State: "unstable", Record: health.Record{}.Encode(), RecordDue: true},
		{Channel: "c", Source: "backup", State: "unstable", Record: health.Record{Waiting: true}.Encode()},
	}
	if got := getStatus(t, fakeRelay{routes: routes}, "").Channels[0]; !strings.Contains(fmt.Sprint(got.Risks), "off_air") {
		t.Errorf("the channel is not off the air: %v", got.Risks)
	}
}

// shifted is a source that adds something to its feed's times, by a record of some age.
func shifted(by, age time.Duration) status.Route {
	video := health.Track{Name: "video", Count: health.Count{At: 1000, Period: 2 * time.Second}, Mark: media.Mark{Seq: 999, Shift: by}}
	return status.Route{Record: health.Record{Tracks: []health.Track{video}}.Encode(), Recorded: time.Now().Add(-age)}
}

func TestLockedEncodersOnRTMPRaiseNoAlarm(t *testing.T) {
	pair := []status.Route{shifted(0, time.Minute), shifted(4*time.Second, time.Minute)}
	pair[0].Source, pair[1].Source = "main", "backup"
	for stated, want := range map[media.Encoders]string{media.SharedEncoders: "[]", media.UnstatedEncoders: "[misaligned]"} {
		c := report.Channel{Up: map[string]bool{}}
		if diagnose(&c, pair, entryOf(pair, lineup.Entry{Encoders: stated}), time.Now()); fmt.Sprint(c.Risks) != want {
			t.Errorf("with encoders %q the risks are %v, want %s", stated, c.Risks, want)
		}
		told, c := slices.Clone(pair), report.Channel{Up: map[string]bool{}}
		record, _ := health.Decode(told[1].Record)
		record.Entry.Encoders = stated
		told[1].Record = record.Encode()
		if diagnose(&c, told, entryOf(told, lineup.Entry{}), time.Now()); fmt.Sprint(c.Risks) != want {
			t.Errorf("with encoders %q at one ingress, and an old file here, the risks are %v, want %s", stated, c.Risks, want)
		}
	}
}
