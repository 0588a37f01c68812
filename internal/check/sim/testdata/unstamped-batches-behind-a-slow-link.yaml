# Arrival times at the ingress show a slow path, even if batches keep them from filling the group.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 14ms}
    - {between: [r2, r0], cost: 100}
    - {between: [r3, r2], rtt: 14ms}
    - {between: [r4, r1], rtt: 14ms}
    - {between: [r5, r3], cost: 100, rtt: 16ms}
    - {between: [r4, r0], rtt: 4ms}
    - {between: [r5, r4], cost: 5, rtt: 8ms}
    - {between: [r5, r1], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    frames: 20
    keyframe: 1
    sources:
      - {name: spare, at: [r0], guessed: true, unstamped: true, batch: 5}
viewers:
  - {at: [r5], join: 8.561s}
faults:
  - {do: slow, links: [[r4, r0]], at: 24.242s, rate: 1.024kbit}
  - {do: slow, links: [[r3, r5]], at: 32.139s, rate: 10.24kbit}
