package core

import "github.com/hitless/hitless/internal/core/status"

// RoutesOf is the router's.
func (n *Node) RoutesOf(path string) []status.Route { return n.router.RoutesOf(path) }

func (n *Node) SourcesDigest() status.Digest { return n.router.Digest() }

// HasEvents reports whether the edge takes the track for one of events.
func (w *Watch) HasEvents() bool { return w.splicer.HasEvents() }
