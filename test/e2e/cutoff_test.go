package e2e

import "testing"

// The source's relay loses its only link, and goes on answering the source.
func TestASourceLeavesNoViewerBehindACut(t *testing.T) {
	o := operate(t, "", "near,gate gate,edge edge,far")
	mesh := o.reach(o.run("token", "--publish", "news"), "near", "far")
	o.publish("news", "main", 0, mesh)
	o.awaitGroup("news", "edge")
	o.Relay("gate").Kill()
	o.Relay("edge").Kill() // it would serve what it had
	o.Restart("edge")
	o.awaitGroup("news", "edge")
	o.awaitGroup("news", "near")
}

// The source's relay starts during the cut, and has a link on its own side.
func TestASourceFindsTheViewersOfARelayThatItsOwnHasNeverSeen(t *testing.T) {
	o := operate(t, "", "home,near near,gate gate,far")
	for _, relay := range []string{"gate", "near", "home"} {
		o.Relay(relay).Kill()
	}
	o.check(o.Relay("home").Start())
	o.check(o.Relay("near").Start())
	o.publish("news", "main", 0, o.reach(o.run("token", "--publish", "news"), "near", "far"))
	o.awaitGroup("news", "far")
	o.awaitGroup("news", "home")
}
