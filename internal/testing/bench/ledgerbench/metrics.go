package ledgerbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/frontend/monitor"
	"github.com/nerova-freight/ledger/internal/testing/bench"
)

const scrapeTimeout = 15 * time.Second

// QuotaLimitName is the bench.ReachedLimit.Name of a company whose batches waited for a quota.
const QuotaLimitName = "the quota or the byte quota"

var backlogKindByMetric = map[string]string{
	"nerova_history_index_backlog_entries": bench.BacklogHistoryIndex,
	"nerova_flush_backlog":                 bench.BacklogFlushes,
	"nerova_merge_backlog_runs":            bench.BacklogMerges,
	"nerova_backup_lag_seconds":            bench.BacklogBackup,
}

// metricsEndpoint is the Prometheus endpoint of one node.
type metricsEndpoint struct {
	profile    *client.Profile
	node       client.Node
	httpClient *http.Client
}

type metricsEndpoints []metricsEndpoint

func listMetricsEndpoints(profiles []*client.Profile) (endpoints metricsEndpoints, err error) {
	for _, profile := range profiles {
		tlsConfig, err := profile.LoadTLSConfig()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", profile.Company, err)
		}
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}, Timeout: scrapeTimeout}
		for _, node := range profile.Nodes {
			endpoints = append(endpoints, metricsEndpoint{profile, node, httpClient})
		}
	}
	return endpoints, nil
}

func (endpoints metricsEndpoints) closeConnections() {
	for _, endpoint := range endpoints {
		endpoint.httpClient.CloseIdleConnections()
	}
}

// sampleNodes implements bench.Runner.SampleNodes.
func (endpoints metricsEndpoints) sampleNodes(ctx context.Context) []bench.NodeSample {
	samples := make([]bench.NodeSample, len(endpoints))
	requestTime := time.Now()
	var running sync.WaitGroup
	for index, endpoint := range endpoints {
		running.Go(func() {
			sample, err := endpoint.fetchSample(ctx)
			sample.Company, sample.Node, sample.Err = endpoint.profile.Company, endpoint.node.Name, err
			sample.RequestTime = requestTime
			samples[index] = sample
		})
	}
	running.Wait()
	return samples
}

func (e metricsEndpoint) fetchSample(ctx context.Context) (sample bench.NodeSample, err error) {
	if e.node.HTTPURL == "" {
		return sample, errors.New("the profile has no http_url for the node")
	}
	token, err := e.profile.LoadToken()
	if err != nil {
		return sample, err
	}
	url := strings.TrimSuffix(e.node.HTTPURL, "/") + monitor.MetricsPath
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return sample, err
	}
	// Only this format has the native histograms.
	request.Header.Set("Accept", string(expfmt.NewFormat(expfmt.TypeProtoDelim)))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := e.httpClient.Do(request)
	if err != nil {
		return sample, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return sample, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	decoder := expfmt.NewDecoder(response.Body, expfmt.ResponseFormat(response.Header))
	families := map[string]*dto.MetricFamily{}
	for {
		family := new(dto.MetricFamily)
		if err := decoder.Decode(family); errors.Is(err, io.EOF) {
			return convertMetrics(families)
		} else if err != nil {
			return sample, fmt.Errorf("GET %s: %w", url, err)
		}
		families[family.GetName()] = family
	}
}

func convertMetrics(families map[string]*dto.MetricFamily) (bench.NodeSample, error) {
	const sentBytesMetric = "nerova_sent_bytes_total"
	sample := bench.NodeSample{Time: time.Now(), Backlogs: map[string]float64{}, LimitCounters: map[string]float64{}}
	if families[sentBytesMetric] == nil {
		return sample, errors.New("the node does not export " + sentBytesMetric)
	}
	for _, metric := range families[sentBytesMetric].GetMetric() {
		switch getLabel(metric, "network") {
		case "company":
			sample.CompanySentBytes = metric.GetCounter().GetValue()
		case "consortium":
			sample.ConsortiumSentBytes = metric.GetCounter().GetValue()
		}
	}
	for _, metric := range families["nerova_machine_stolen_microseconds_total"].GetMetric() {
		sample.StolenSeconds = metric.GetCounter().GetValue() / 1e6
	}
	addTimes(&sample, families)
	for _, metric := range families["nerova_overload_refusals_total"].GetMetric() {
		sample.LimitCounters[getLabel(metric, "limit")] = metric.GetCounter().GetValue()
	}
	for _, metric := range families["nerova_quota_exceeded_microseconds_total"].GetMetric() {
		sample.LimitCounters[QuotaLimitName] = metric.GetCounter().GetValue()
	}
	for name, kind := range backlogKindByMetric {
		for _, metric := range families[name].GetMetric() {
			sample.Backlogs[kind] = metric.GetGauge().GetValue()
		}
	}
	for _, metric := range families["nerova_backup_enabled"].GetMetric() {
		if metric.GetGauge().GetValue() == 0 {
			delete(sample.Backlogs, bench.BacklogBackup)
		}
	}
	return sample, nil
}

// addTimes sets the fields of sample that show where the time goes.
func addTimes(sample *bench.NodeSample, families map[string]*dto.MetricFamily) {
	sample.Histograms = convertHistograms(families)
	secondsByState := map[string]float64{}
	for _, metric := range families["nerova_thread_microseconds_total"].GetMetric() {
		secondsByState[getLabel(metric, "state")] = metric.GetCounter().GetValue() / 1e6
	}
	sample.UserSeconds, sample.SystemSeconds = secondsByState["user"], secondsByState["system"]
	sample.RunnableSeconds = secondsByState["runnable"]
	listPositiveGauges := func(name string) (values []float64) {
		for _, metric := range families[name].GetMetric() {
			if value := metric.GetGauge().GetValue(); value > 0 {
				values = append(values, value)
			}
		}
		return values
	}
	for _, metric := range families["nerova_log_term"].GetMetric() {
		sample.Term = metric.GetCounter().GetValue()
	}
	sample.IsFlushPending = len(listPositiveGauges("nerova_flush_pending")) > 0
	sample.IsLeader = len(listPositiveGauges("nerova_leader")) > 0
	sample.ProcessStartSeconds = slices.Max(append(listPositiveGauges("process_start_time_seconds"), 0))
	sample.ThreadLimit = slices.Max(append(listPositiveGauges("go_sched_gomaxprocs_threads"), 0))
	sample.LocalRoundTripSeconds = listPositiveGauges("nerova_member_min_round_trip_seconds")
	sample.ConsortiumRoundTripSeconds = map[string]float64{}
	for _, metric := range families["nerova_link_min_round_trip_seconds"].GetMetric() {
		sample.ConsortiumRoundTripSeconds[getLabel(metric, "peer")] = metric.GetGauge().GetValue()
	}
}

// getLabel returns the value of the label called name, or "".
func getLabel(metric *dto.Metric, name string) string {
	for _, label := range metric.GetLabel() {
		if label.GetName() == name {
			return label.GetValue()
		}
	}
	return ""
}
