# Both routes are late, but viewers have waited too long for the standby to have to lead by a further grace.
mesh:
  links:
    - {between: [r2, r0], rtt: 12ms}
    - {between: [r4, r2], rtt: 12ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r0], skew: 416ms, batch: 10}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r4], join: 972ms}
faults:
  - {do: slow, links: [[r2, r4]], at: 12.02s, for: 14.154s, by: 270ms}
  - {do: lag, sources: {name: spare}, at: 12.02s, by: 961ms}
