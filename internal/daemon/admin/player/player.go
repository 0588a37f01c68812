// Package player serves <hitless-player> to the binary's own pages. Its source is in web/.
// The bundle is committed so that building hitless takes nothing but Go.
package player

import (
	"embed"
	"net/http"
)

//go:embed player.js
var script embed.FS

// Handler serves /player.js.
func Handler() http.Handler { return http.FileServerFS(script) }
