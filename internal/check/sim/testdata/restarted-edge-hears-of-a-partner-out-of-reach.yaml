# A starved edge restarts, and has no link to the earlier source when a viewer joins. Its own source remembers that partner.
mesh:
  links:
    - {between: [r4, r3], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3], skew: 380ms}
      - {name: spare, at: [r4]}
viewers:
  - {at: [r3], join: 34.967s}
faults:
  - {do: starve, relays: [r3], at: 28.168s, for: 9.33s, speed: 13%}
  - {do: kill, relays: [r3], at: 28.802s, for: 1.05s}
