# The source finishes a group early, and falls behind before the next. Without timestamps that looks like a still picture, and freshness wins.
mesh:
  links: [{between: [r1, r0], rtt: 6ms}]
channels:
  - {path: news/one, bitrate: 51.2kbit, group: 2s, frames: 50, keyframe: 1, sources: [{name: main, at: [r1], guessed: true, unstamped: true}]}
viewers: [{at: [r0], join: 1s}]
faults:
  - {do: truncate, sources: {name: main}, at: 20.6s, finish: true}
  - {do: lag, sources: {name: main}, at: 21s, for: 15s, by: 5s}
