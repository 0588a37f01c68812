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
