# Every group crosses the link with under 200 ms of the budget left.
mesh:
  links:
    - {between: [r2, r0], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], cost: 2, batch: 20}
viewers:
  - {at: [r0], join: 5.838s, budget: 3.5s}
faults:
  - {do: slow, links: [[r2, r0]], at: 4.81s, rate: 49.889kbit}
