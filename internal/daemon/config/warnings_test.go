package config

import (
	"fmt"
	"strings"
	"testing"
)

const someToken = "eyJhbGciOiJFUzI1NiJ9.eyJqdGkiOiJ2YW4ifQ.c2lnbmF0dXJl"

func TestNoMistakeOrWarningQuotesAToken(t *testing.T) {
	for _, line := range []string{"revoked-tokens: %, OTHER", "revoked-tokens: [Bearer %]", "egress: %", "%: 1"} {
		m, err := Parse("mesh.yaml", []byte("relays: {a: }\ndefaults:\n  "+strings.Replace(line, "%", someToken, 1)))
		if err == nil {
			err = m.Warnings()
		}
		if text := err.Error(); text == "" || strings.Contains(text, "c2lnbmF0dXJl") {
			t.Errorf("%s: %q", line, text)
		}
	}
}

func TestAPartOfATokenIsReportedUnlessItRevokes(t *testing.T) {
	for length, warnings := range map[int]int{18: 1, 30: 1, 45: 0, len(someToken): 0} {
		if got := mustParse(t, "relays: {a: }\ndefaults: {revoked-tokens: ["+someToken[:length]+"]}").Warnings(); len(got) != warnings {
			t.Errorf("%s: %v", someToken[:length], got)
		}
	}
}

func TestAMeshThatIsTooWideForARouteGetsAWarning(t *testing.T) {
	for size, want := range map[int]string{63: "", 64: "no route", 70: "no route"} {
		relays, links := "relays:\n", "links:\n"
		for i := range size {
			relays += fmt.Sprintf("  r%d: {address: 'r%[1]d:1'}\n", i)
			links += fmt.Sprintf("  - between: [r%d, r%d]\n", i, (i+1)%size)
		}
		if got := mustParse(t, relays+links).Warnings().Error(); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("a ring of %d: %q", size, got)
		}
	}
}

func TestARelayWithoutEgressGetsAWarning(t *testing.T) {
	for text, want := range map[string]int{
		"relays: {a: {egress: 1Gbit/s}, b: }":             1,
		"relays: {a: , b: }\ndefaults: {egress: 1Gbit/s}": 0,
	} {
		if got := mustParse(t, text).WithoutEgress(); len(got) != want {
			t.Errorf("%s: %v", text, got)
		}
	}
}
