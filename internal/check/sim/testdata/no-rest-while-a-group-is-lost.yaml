# A standby's hedge was late through a starved relay. It doesn't rest while it is punctual and has a group that is lost.
mesh:
  links:
    - {between: [r1, r0], cost: 100, rtt: 2ms}
    - {between: [r2, r0], free: true, rtt: 16ms}
    - {between: [r3, r1], cost: 5, rtt: 6ms}
    - {between: [r4, r2], cost: 1, rtt: 6ms}
    - {between: [r5, r4], cost: 100, rtt: 2ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], cost: 1, batch: 2}
      - {name: spare, at: [r5], cost: 2, batch: 10}
viewers:
  - {at: [r0], join: 551ms}
  - {at: [r1], join: 6.79s, leave: 7.979s}
  - {at: [r5], join: 5.8s}
faults:
  - {do: starve, relays: [r2], at: 12.232s, for: 2.512s, speed: 13%}
  - {do: slow, sources: {name: main}, at: 12.523s, for: 704ms, then: jump}
  - {do: cut, links: [[r1, r0]], at: 12.603s, for: 5.089s}
  - {do: lag, sources: {name: spare}, at: 22.673s, for: 332ms, by: 711ms}
  - {do: kill, sources: {name: main}, at: 29.157s}
  - {do: kill, sources: {name: main}, at: 33.332s}
