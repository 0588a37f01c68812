package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
)

// The events take a change of a route's Connected for a restart of its source.
func TestALinkThatIsMadeAgainIsNoNewConnectionOfASource(t *testing.T) {
	m, _, _, _ := onAir(t, lineup.Entry{})
	before := m.at("edge").RoutesOf("news")[0]
	m.unlink("edge", "in1")
	m.run(time.Second)
	m.link("edge", "in1")
	m.run(2 * time.Second)
	if after := m.at("edge").RoutesOf("news")[0]; !after.Connected.Equal(before.Connected) {
		t.Errorf("%s seems to have connected again", after.Source)
	}
}
