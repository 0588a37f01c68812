# A relay that restarts learns who has finished too, so that source's return does not replace one that is lost later.
mesh:
  links:
    - {between: [r1, r0], rtt: 24ms}
    - {between: [r2, r0], free: true, rtt: 12ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], guessed: true}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r1], join: 6.976s}
faults:
  - {do: exit, sources: {name: main}, at: 14.025s, for: 15.942s}
  - {do: drain, relays: [r1], at: 16.171s, for: 169ms}
  - {do: exit, sources: {name: main}, at: 30.067s, for: 768ms}
  - {do: drain, relays: [r2], at: 18.205s}
