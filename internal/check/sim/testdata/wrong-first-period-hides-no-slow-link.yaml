# Until the track is steady, a group is overdue by the length of the last one.
mesh:
  links:
    - {between: [r1, r0], cost: 100, rtt: 10ms}
    - {between: [r2, r1], cost: 100, rtt: 2ms}
    - {between: [r2, r0], free: true, rtt: 10ms}
    - {between: [r1, r3], cost: 5, rtt: 16ms}
    - {between: [r2, r3], rtt: 18ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true, unstamped: true}
viewers:
  - {at: [r1], join: 2.55s}
faults:
  - {do: truncate, sources: {name: main}, at: 3.183s, finish: true}
  - {do: slow, links: [[r2, r3]], at: 5.032s, rate: 25.6kbit}
  - {do: slow, links: [[r2, r1]], at: 4.448s, rate: 46.08kbit}
