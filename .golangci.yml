version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocritic
    - intrange
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard: # the layers of docs/architecture.md
      rules:
        core:
          files: ["**/internal/core/**", "**/internal/format/**", "!$test"]
          deny:
            - {pkg: github.com/hitless/hitless/internal/transport, desc: the core and the formats do no I/O}
            - {pkg: github.com/hitless/hitless/internal/session, desc: the core and the formats do no I/O}
            - {pkg: github.com/hitless/hitless/internal/relay, desc: the core and the formats do no I/O}
            - {pkg: github.com/hitless/hitless/internal/daemon, desc: the core and the formats do no I/O}
            - {pkg: github.com/hitless/hitless/internal/machine, desc: the core and the formats do no I/O}
        relay:
          files: ["**/internal/{auth,core,daemon,format,machine,relay,session,transport}/**", "!$test"]
          deny:
            - {pkg: github.com/hitless/hitless/internal/check, desc: this does not run in a relay}
            - {pkg: github.com/hitless/hitless/internal/cli, desc: this does not run in a relay}
            - {pkg: github.com/hitless/hitless/client, desc: this does not run in a relay}
        library:
          files: ["**/client/**", "**/internal/policy/**", "!$test"]
          deny:
            - {pkg: github.com/hitless/hitless/internal/clients, desc: these are built on the library}
    errcheck:
      exclude-functions:
        - (io.Closer).Close
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    paths:
      - node_modules
formatters:
  enable:
    - gofmt
    - goimports
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
