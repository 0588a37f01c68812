# The earlier source's sound stops in mid-group, as the other falls behind. The 20 s for which it
# still sets the age run from then, not from the end of its last whole group.
mesh:
  links:
    - {between: [a, b], rtt: 10ms}
channels:
  - path: news/one
    tracks: [video, audio]
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, skew: 476ms, guessed: true}
viewers:
  - {at: [a], join: 435ms}
faults:
  - {do: lag, sources: {name: spare}, at: 12.836s, by: 1.767s}
  - {do: stall, sources: {name: main, track: audio}, at: 12.836s, then: jump}
