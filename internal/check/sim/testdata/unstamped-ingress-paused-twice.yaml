# The ingress is paused twice, late in a group. What it then reads at once makes the group no shorter.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: spare, at: [r1], guessed: true, unstamped: true}
viewers:
  - {at: [r0], join: 106ms}
faults:
  - {do: pause, relays: [r1], at: 43.499s, for: 3.139s}
  - {do: drop, sources: {name: spare}, at: 23.919s, for: 17.927s}
  - {do: pause, relays: [r1], at: 49.493s, for: 5.246s}
