# A source returns after the search for other paths has given up.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r1], cost: 5, rtt: 8ms}
    - {between: [r3, r0], rtt: 4ms}
    - {between: [r4, r0], cost: 5, rtt: 4ms}
    - {between: [r5, r2], cost: 5, rtt: 2ms}
    - {between: [r5, r0], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r5], cost: 2, guessed: true, jitter: 10ms}
      - {name: spare, at: [r1], cost: 1, guessed: true}
viewers:
  - {at: [r3], join: 2.288s}
faults:
  - {do: exit, sources: {name: main}, at: 13.772s, for: 12.3s}
  - {do: starve, relays: [r1], at: 14.686s, for: 5.531s, speed: 13%}
  - {do: slow, links: [[r0, r1]], at: 14.741s, rate: 10.24kbit}
  - {do: starve, relays: [r1], at: 16.034s, for: 17.947s, speed: 13%}
  - {do: lag, sources: {name: main}, at: 16.042s, by: 6.01s}
