# The slowed link is on the taken source's path only since the reprice, which the judge must follow.
mesh:
  links:
    - {between: [r1, r0], cost: 1, rtt: 16ms}
    - {between: [r2, r1], free: true, rtt: 20ms}
    - {between: [r3, r0], cost: 100, rtt: 16ms}
    - {between: [r4, r1], cost: 5, rtt: 2ms}
    - {between: [r1, r3], cost: 1, rtt: 16ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1], cost: 1, jitter: 10ms}
      - {name: spare, at: [r2], cost: 1, skew: 390ms, batch: 2, jitter: 35ms}
viewers:
  - {at: [r0], join: 1.627s}
  - {at: [r4], join: 16.271s}
  - {at: [r3], join: 15.878s, leave: 20.029s, budget: 3.5s}
faults:
  - {do: reprice, links: [[r1, r0]], at: 11.98s, cost: 1000}
  - {do: slow, links: [[r0, r3]], at: 16.057s, for: 818ms, rate: 1.024kbit}
  - {do: cut, links: [[r3, r0]], at: 17.639s, for: 3.319s}
  - {do: take, sources: {name: spare}, at: 38.093s, to: r4}
  - {do: take, sources: {name: main}, at: 13.06s, for: 28.763s, to: r4}
  - {do: take, sources: {name: spare}, at: 15.494s, to: r3}
