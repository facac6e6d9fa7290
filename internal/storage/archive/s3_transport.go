package archive

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxDocumentBytes is several times a page of 1,000 keys of the greatest length.
const maxDocumentBytes = 16 << 20

// s3Transport reports transferred bytes as progress, and fails a request whose response is not from an S3 service, as
// a proxy's own page is. The library would take that for an empty listing or a missing object.
type s3Transport struct{ next http.RoundTripper }

func (t s3Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if request.Body != nil && request.Body != http.NoBody {
		request = request.WithContext(ctx)
		request.Body = progressReader{request.Body, ctx}
	}
	response, err := t.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	reportProgress(ctx)
	response.Body = progressReader{response.Body, ctx}
	if err := checkResponse(request, response); err != nil {
		return nil, errors.Join(fmt.Errorf("the response with status %d is no S3 response: %w", response.StatusCode, err),
			response.Body.Close())
	}
	return response, nil
}

func checkResponse(request *http.Request, response *http.Response) error {
	switch hasErrorBody := request.Method == http.MethodGet || request.Method == http.MethodPut; {
	case response.StatusCode == http.StatusNotFound && hasErrorBody:
		return decodeDocument(response, &struct {
			XMLName xml.Name `xml:"Error"`
		}{})
	case response.StatusCode >= http.StatusMultipleChoices:
		return nil
	case request.URL.Query().Has("list-type"):
		var page struct {
			XMLName               xml.Name `xml:"ListBucketResult"`
			IsTruncated           *bool
			NextContinuationToken string
		}
		err := decodeDocument(response, &page)
		if err == nil && page.IsTruncated == nil && page.NextContinuationToken != "" {
			err = errors.New("the listing has a NextContinuationToken, but no IsTruncated")
		}
		return err
	case response.ContentLength != 0 && strings.HasPrefix(response.Header.Get("Content-Type"), "text/html"):
		return errors.New("its Content-Type is text/html")
	}
	return nil
}

// decodeDocument leaves the body of response readable.
func decodeDocument(response *http.Response, document any) error {
	data, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	response.Body = io.NopCloser(bytes.NewReader(data))
	return xml.Unmarshal(data, document)
}
