package ledgerbench

import (
	"math"

	dto "github.com/prometheus/client_model/go"

	"github.com/nerova-freight/ledger/internal/testing/bench"
)

// convertHistograms returns the value of bench.NodeSample.Histograms.
func convertHistograms(families map[string]*dto.MetricFamily) map[bench.HistogramKey]bench.Durations {
	histograms := map[bench.HistogramKey]bench.Durations{}
	add := func(metric *dto.Metric, group, name string) {
		histograms[bench.HistogramKey{Group: group, Name: name}] = convertNativeHistogram(metric.GetHistogram())
	}
	for _, metric := range families["nerova_stage_duration_seconds"].GetMetric() {
		add(metric, getLabel(metric, "scope"), getLabel(metric, "stage"))
	}
	for _, metric := range families["nerova_request_duration_seconds"].GetMetric() {
		add(metric, getLabel(metric, "scope"), bench.RequestName)
	}
	for _, metric := range families["nerova_step_duration_seconds"].GetMetric() {
		add(metric, bench.GroupStep, getLabel(metric, "step"))
	}
	for _, metric := range families["nerova_peer_vote_delay_seconds"].GetMetric() {
		add(metric, bench.GroupVote, getLabel(metric, "peer"))
	}
	return histograms
}

// convertNativeHistogram reads the buckets, of which the one with index i ends at 2^(i / 2^schema). A span's offset
// counts from the end of the previous span, and each count is the difference to the previous one.
func convertNativeHistogram(histogram *dto.Histogram) bench.Durations {
	durations := bench.Durations{SumSeconds: histogram.GetSampleSum(), Counts: map[bench.Bucket]float64{
		{UpperSeconds: histogram.GetZeroThreshold()}: float64(histogram.GetZeroCount()),
	}}
	getBound := func(index int32) float64 { return math.Exp2(math.Ldexp(float64(index), -int(histogram.GetSchema()))) }
	index, count, deltas := int32(0), int64(0), histogram.GetPositiveDelta()
	for _, span := range histogram.GetPositiveSpan() {
		index += span.GetOffset()
		for range min(int(span.GetLength()), len(deltas)) {
			count, deltas = count+deltas[0], deltas[1:]
			durations.Counts[bench.Bucket{LowerSeconds: getBound(index - 1), UpperSeconds: getBound(index)}] = float64(count)
			index++
		}
	}
	return durations
}
