package ingest

import (
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const someToken = "eyJhbGciOiJFUzI1NiJ9.eyJwdXQiOlsibmV3cyJdfQ.c2lnbmF0dXJl"

func describe(o order, err error) string {
	if err != nil {
		return err.Error()
	}
	text := fmt.Sprintf("%s|%s|%s", o.channel, o.source, strings.Replace(o.secret, someToken, "T", 1))
	if o.cost != nil {
		text += fmt.Sprintf(" cost=%d program=%d finish=%v", *o.cost, o.program, o.finish)
	}
	return text
}

func TestStreamIDsAreReadInEachForm(t *testing.T) {
	for id, want := range map[string]string{
		"publish:news/one":        "news/one||",
		"publish:news/one:main:T": "news/one|main|T",
		"publish:/news/one/::T\n": "news/one||T",
		"publish%3Anews%2Fone":    "news/one||",
		"news/one":                "news/one||",
		"news/one?source=a%20b&jwt=T&cost=7&program=2&finish=1": "news/one|a b|T cost=7 program=2 finish=true",
		"#!::m=publish,r=news/one,u=main,s=T":                   "news/one|main|T",
		"%23!::r=news/one,bmd_uuid=1,t=stream,hitless_cost=9":   "news/one|| cost=9 program=0 finish=false",
		"#!::u=news/one,bmd_name=x":                             "news/one||",
		"hlk0ABCDEFGHIJKLMNOPQRST":                              "||hlk0ABCDEFGHIJKLMNOPQRST",
		"live/hlk0ABCDEFGHIJKLMNOPQRST":                         "||hlk0ABCDEFGHIJKLMNOPQRST",
		"":                                                      errNoChannel.Error(),
		"#!::m=request,r=news/one":                              errNotSender.Error(),
		"read:news/one":                                         errNotSender.Error(),
		"publish:news/one:T":                                    "its token, key or passphrase stands where the channel or the source belongs",
		"news/one?cost=-1":                                      "its cost is not a whole number",
	} {
		if !strings.Contains(id, "hlk0") {
			id = strings.Replace(id, "T", someToken, 1)
		}
		if got := describe(parseStreamID(id)); got != want {
			t.Errorf("%q gave %q, want %q", id, got, want)
		}
	}
}

func TestNoSlipPutsAKeyOrAPassphraseWhereItIsLogged(t *testing.T) {
	const secret = "ABCDEFGHIJKLMNOPQRST"
	for _, form := range []string{
		"live/hlk0%s/stream1", "hlk0%s,latency=200", "hlk0%s&latency=200", `"hlk0%s"`, "streamid=hlk0%s", "publish:news:hlk0%s,x",
		"#!::r=news,u=hlk0%s ", "news?source=hlk0%s/", "news?language=hlk0%s", "news&passphrase=%s", "news,passphrase=%s",
	} {
		for _, secret := range []string{secret, strings.ToLower(secret)} {
			o, err := parseStreamID(fmt.Sprintf(form, secret))
			if logged := fmt.Sprint(o.channel, o.source, o.languages, err); strings.Contains(logged, secret) {
				t.Errorf("%s would log %s", form, logged)
			}
		}
	}
}

func FuzzStreamID(f *testing.F) {
	f.Add("#!::m=publish,r=news/one,u=main,s=")
	f.Add("publish:news/one:")
	f.Add("news/one?jwt=")
	f.Fuzz(func(t *testing.T, id string) {
		o, err := parseStreamID(id + someToken)
		if logged := fmt.Sprint(o.channel, o.source, err); strings.Contains(logged, someToken) {
			t.Errorf("the token would be logged: %s", logged)
		}
	})
}

func TestAKeyStandsForItsEntryAndFollowsTheFile(t *testing.T) {
	file := keyFile{path: filepath.Join(t.TempDir(), "keys.yaml")}
	add := func(k Key) string {
		key, err := AddKey(file.path, k)
		if err != nil || file.refresh() != nil {
			t.Fatal(err)
		}
		return key
	}
	check := func(id, want string) {
		t.Helper()
		o, err := parseStreamID(id)
		if err == nil {
			o, err = file.resolve(o)
		}
		if got := describe(o, err); !strings.Contains(got, want) {
			t.Errorf("%q gave %q, want %q", id, got, want)
		}
	}
	one := add(Key{Channel: "news/one", Source: "main", Token: someToken})
	two := add(Key{Channel: "news/two", Token: someToken})
	check(one, "news/one|main|T")
	check("publish:news/one:other:"+one, "news/one|main|T")
	check("live/"+two+"?source=b", "news/two|b|T")
	check("publish:news/two::"+one, "for another channel")
	check(one[:20], "only 20 of its 24")

	text, _ := os.ReadFile(file.path)
	write := func(text string) error {
		if err := os.WriteFile(file.path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return file.refresh()
	}
	if err := write("- " + one + "\n"); err == nil || strings.Contains(err.Error(), one[:7]) {
		t.Errorf("a spoilt file gave %v", err)
	}
	check(two, "news/two||T")
	asWindowsSavesIt := "\ufeff" + strings.ReplaceAll(string(text[:strings.LastIndex(string(text), "- key")]), "\n", "\r\n")
	if err := write(asWindowsSavesIt); err != nil {
		t.Error(err)
	}
	check(one, "news/one|main|T")
	check(two, "not in this ingest's --keys")
}

func TestOneAddressCannotFillTheGate(t *testing.T) {
	g := newGate()
	from := func(ip string) net.Addr { return &net.UDPAddr{IP: net.ParseIP(ip), Port: 9} }
	var last *caller
	for i := range maxWaitingFromOne {
		last = g.enter(from(fmt.Sprintf("2001:db8::%x", i)))
	}
	if last == nil || g.enter(from("2001:db8::ffff")) != nil || g.enter(from("2001:db8:1::1")) == nil || g.enter(from("192.0.2.1")) == nil {
		t.Error("the limit is not for each network alone")
	}
	if g.leave(last); g.enter(from("2001:db8::1")) == nil {
		t.Error("a place was not given back")
	}
}

func TestABadInputIsExplainedWithoutItsSecrets(t *testing.T) {
	for input, want := range map[string]string{
		"rtmp://127.0.0.1:1935/secret":                         "'hitless ingest' takes RTMP",
		"srt://127.0.0.1:9?passphrase=secret":                  "10 to 79",
		"srt://127.0.0.1:9?passphrase=0123456789&secret":       "takes only the options",
		"srt://127.0.0.1:9?latency=120000":                     "milliseconds",
		"srt://127.0.0.1:9?mode=rendezvous":                    "caller or listener",
		"srt://:9?streamid=#!::s=secret":                       "needs a host",
		"udp://127.0.0.1:0?pkt_size=1316":                      "interface, open, source",
		"srt://:0?mode=listener":                               "give passphrase=, or open=1",
		"srt://[::]:0?mode=listener&open=0":                    "give passphrase=, or open=1",
		"udp://0.0.0.0:0":                                      "give source=IP, or open=1",
		"rtp://:0":                                             "give source=IP, or open=1",
		"udp://127.0.0.1:0?interface=no-such-interface-exists": "interface=no-such",
	} {
		if _, err := Open(input, slog.Default()); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gave %v, want %q", input, err, want)
		}
	}
}

func TestAPortIsExposedUnlessItIsOnLoopbackOrSaidToBeOpen(t *testing.T) {
	for address, want := range map[string]bool{":9": true, "192.0.2.1:9": true, "[::]:9": true, "localhost:9": false, "127.0.0.2:9": false, "[::1]:9": false} {
		if exposed(address, nil) != want || exposed(address, url.Values{"open": {"1"}}) {
			t.Errorf("%s: want exposed to be %v, and false with open=1", address, want)
		}
	}
}
