package sink

import "time"

func (p *Postgres) SetMinResponseTimeout(timeout time.Duration) { p.minResponseTimeout = timeout }
