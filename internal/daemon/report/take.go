package report

import (
	"fmt"

	"github.com/hitless/hitless/internal/core/status"
)

// TakeRequest is what is posted to /take.
type TakeRequest struct {
	Channel string `json:"channel"`
	Source  string `json:"source,omitempty"`
	Auto    bool   `json:"auto,omitempty"` // in place of Source, it ends the channel's take
}

// TakeResult is the answer.
type TakeResult struct {
	status.Take
	Confirmed   int      `json:"confirmed"`             // how many relays have it
	Unconfirmed []string `json:"unconfirmed,omitempty"` // relays in reach that did not say so
	Unreachable []string `json:"unreachable,omitempty"`
	// Warnings are sentences about whatever may keep a viewer from following it.
	Warnings []string `json:"warnings,omitempty"`
}

// DescribeTake returns a sentence.
func DescribeTake(k status.Take) string {
	switch {
	case k.Holder == "":
		return fmt.Sprintf("The channel failed over to source %s and stays there, as its failback is manual.", k.Source)
	case k.Source == "":
		return fmt.Sprintf("The choice of source was set to automatic by %s at %s.", k.Holder, k.Relay)
	}
	return fmt.Sprintf("Source %s was taken by %s at %s.", k.Source, k.Holder, k.Relay)
}
