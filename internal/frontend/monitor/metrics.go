package monitor

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/admission"
)

// MetricsPath serves the Prometheus metrics.
const MetricsPath = "/metrics"

const (
	namespace                = "nerova"
	maxConcurrentScrapeCount = 8
)

// Metrics holds a node's Prometheus registry. Label values come only from configuration, never from a client.
type Metrics struct {
	registry *prometheus.Registry
	scopes   map[contract.Scope]*scopeMetrics
	refusals *prometheus.CounterVec
}

type scopeMetrics struct {
	latency                      prometheus.Observer
	committed, rejected, pending prometheus.Counter
}

// NewMetrics returns the metrics of a node. collect is called for each scrape, so state that the node holds anyway
// costs nothing between scrapes.
func NewMetrics(stages *StageMetrics, collect func(Sink)) *Metrics {
	latency := newLatencyHistogram("request_duration_seconds", "Time to answer a write request.", "scope")
	transactions := prometheus.NewCounterVec(prometheus.CounterOpts{
		Namespace: namespace, Name: "transactions_total", Help: "Transactions that this node answered with a final status.",
	}, []string{"scope", "status"})
	pending := prometheus.NewCounterVec(prometheus.CounterOpts{
		Namespace: namespace, Name: "pending_responses_total", Help: "Write requests that this node answered with PENDING.",
	}, []string{"scope"})

	metrics := &Metrics{registry: prometheus.NewRegistry(), scopes: map[contract.Scope]*scopeMetrics{}}
	metrics.refusals = prometheus.NewCounterVec(prometheus.CounterOpts{
		Namespace: namespace, Name: "overload_refusals_total", Help: "Write requests that a limit of this node refused.",
	}, []string{"limit"})
	metrics.registry.MustRegister(latency, transactions, pending, metrics.refusals, scrapeCollector(collect),
		stages.stages, stages.steps, stages.voteDelays,
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	for scope, name := range map[contract.Scope]string{contract.Private: "private", contract.Shared: "shared"} {
		metrics.scopes[scope] = &scopeMetrics{
			latency: latency.WithLabelValues(name), pending: pending.WithLabelValues(name),
			committed: transactions.WithLabelValues(name, "committed"), rejected: transactions.WithLabelValues(name, "rejected"),
		}
	}
	// The common limits start at 0, so that a rate shows their first refusals.
	for _, limit := range []admission.Limit{admission.QuotaDebt, admission.PrivateDelay, admission.SharedDelay} {
		metrics.getRefusalCounter(limit)
	}
	return metrics
}

// ObserveRequest records one answered write request.
func (m *Metrics) ObserveRequest(scope contract.Scope, response *nerovav1.SubmitResponse, latency time.Duration) {
	metrics := m.scopes[scope]
	metrics.latency.Observe(latency.Seconds())
	metrics.committed.Add(float64(response.GetCommittedCount()))
	metrics.rejected.Add(float64(response.GetRejectedCount()))
	if response.GetStatus() == nerovav1.Status_PENDING {
		metrics.pending.Inc()
	}
}

// ObserveRefusal records one write request that ended with err.
func (m *Metrics) ObserveRefusal(err error) {
	if overload, isOverload := errors.AsType[admission.OverloadError](err); isOverload {
		m.getRefusalCounter(overload.Limit).Inc()
	}
}

func (m *Metrics) getRefusalCounter(limit admission.Limit) prometheus.Counter {
	return m.refusals.WithLabelValues(fmt.Sprint(limit.Max, " ", limit.Resource))
}

// NewHandler returns the handler of MetricsPath.
func (m *Metrics) NewHandler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapeCount})
}

// scrapeCollector is an unchecked collector: which metrics exist depends on the node's role.
type scrapeCollector func(Sink)

func (scrapeCollector) Describe(chan<- *prometheus.Desc)          {}
func (c scrapeCollector) Collect(output chan<- prometheus.Metric) { c(Sink{output: output}) }

// Sink receives the samples of one scrape. It prefixes each name with "nerova_".
type Sink struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

// WithLabel returns a Sink whose samples have this one label.
func (s Sink) WithLabel(name, value string) Sink {
	labels := prometheus.Labels{}
	maps.Copy(labels, s.labels)
	labels[name] = value
	return Sink{s.output, labels}
}

// AddGauge adds a gauge sample.
func (s Sink) AddGauge(name, help string, value float64) {
	s.addSample(name, help, prometheus.GaugeValue, value)
}

// AddCounter adds a counter sample.
func (s Sink) AddCounter(name, help string, value uint64) {
	s.addSample(name, help, prometheus.CounterValue, float64(value))
}

// AddFlag adds a gauge sample that is 1 or 0.
func (s Sink) AddFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.AddGauge(name, help, value)
}

func (s Sink) addSample(name, help string, valueType prometheus.ValueType, value float64) {
	s.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(namespace+"_"+name, help, nil, s.labels),
		valueType, value)
}
