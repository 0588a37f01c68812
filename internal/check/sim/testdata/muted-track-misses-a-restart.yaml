# Video is muted in group 0 of one count, and next seen at group 8 of another.
# It is not 7 s late by the first.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r1], cost: 2, rtt: 18ms}
    - {between: [r3, r2], rtt: 18ms}
channels:
  - path: news/one
    tracks: [video, audio]
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [r0], cost: 2, skew: 86ms, guessed: true, batch: 5, jitter: 35ms}
viewers:
  - {at: [r3], join: 1.061s}
faults:
  - {do: renumber, sources: {name: main}, at: 11.025s, for: 3.027s}
  - {do: stall, sources: {name: main, track: video}, at: 11.466s, for: 13.763s, then: jump}
  - {do: renumber, sources: {name: main}, at: 17.86s}
