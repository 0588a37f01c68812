# The standby's first detour answers, but crosses another slow link. The search goes on as soon as that copy loses
# ground.
mesh:
  links:
    - {between: [r1, r0], cost: 5}
    - {between: [r3, r0], rtt: 4ms}
    - {between: [r4, r3], rtt: 2ms}
    - {between: [r5, r4], rtt: 6ms}
    - {between: [r6, r3], cost: 100, rtt: 6ms}
    - {between: [r7, r0], rtt: 10ms}
    - {between: [r6, r1], free: true, rtt: 8ms}
    - {between: [r2, r4], rtt: 6ms}
    - {between: [r2, r7], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], cost: 2, guessed: true}
      - {name: spare, at: [r3], cost: 2, skew: 273ms, guessed: true}
viewers:
  - {at: [r5], join: 1.652s}
faults:
  - {do: slow, links: [[r3, r0]], at: 18.026s, for: 4.089s, rate: 25.6kbit}
  - {do: truncate, sources: {name: main}, at: 18.369s}
  - {do: slow, links: [[r4, r3]], at: 13.208s, rate: 2.56kbit}
