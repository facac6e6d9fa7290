package token

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

const (
	// subjectPrefix and a JWT's subject are the name of its Grant.
	subjectPrefix     = "oidc:"
	maxSubjectBytes   = 255
	maxCachedJWTCount = 16384
	// maxIssuerClockLead is how far the start of a JWT's validity may be ahead of the node's clock.
	maxIssuerClockLead = time.Minute
)

var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// Group names the users of an OpenID Connect issuer to whom an Entry applies.
type Group struct {
	Issuer   string `toml:"issuer,omitempty" json:"issuer,omitempty"`
	Audience string `toml:"audience,omitempty" json:"audience,omitempty"`
	// Claim is the name or the dotted path of the claim that must equal or list Value.
	Claim string `toml:"claim,omitempty" json:"claim,omitempty"`
	Value string `toml:"group,omitempty" json:"group,omitempty"`
}

func (g Group) checkFields() error {
	if g.Audience == "" || g.Claim == "" || g.Value == "" {
		return errors.New("an entry with an issuer needs an audience, a claim and a group")
	}
	if err := checkURL(g.Issuer); err != nil {
		return fmt.Errorf("issuer: %w", err)
	}
	return nil
}

// UnknownKeyError means that only a fetch of its issuer's keys can tell whether a JWT is valid.
type UnknownKeyError struct {
	// FetchDone is closed after that fetch, even if it fails.
	FetchDone <-chan struct{}
}

func (UnknownKeyError) Error() string {
	return "this node lacks the key that signed the JWT, and its issuer has not answered yet"
}

// verification is the result for a JWT under one read of the tokens file.
type verification struct {
	loaded    *loadResult
	firstTime time.Time
	name      string
	// grants has one Grant for each of the JWT's groups, in the order of the file.
	grants []Grant
	err    error
}

// ErrNoIntactEntry refuses a credential whose entry, or that of one of its groups, an invalid tokens file lacks.
var ErrNoIntactEntry = errors.New("this node's tokens file is invalid, and has no intact entry for the credential")

// IsJWT reports whether token has the form of a signed JWT.
func IsJWT(token string) bool {
	return !strings.HasPrefix(token, tokenPrefix) && strings.Count(token, ".") == 2
}

// CheckJWT returns the grant of a JWT for a call that needs level, or a lower one if it has none. It never blocks. With
// an error, the grant has at most a name.
func (s *Store) CheckJWT(token string, level Level) (Grant, error) {
	key, loaded := sha256.Sum256([]byte(token)), s.getResult()
	result, isCached := s.verifications.Get(key)
	if _, isPending := errors.AsType[UnknownKeyError](result.err); result.loaded != loaded || isPending {
		if !isCached {
			result.firstTime = time.Now()
		}
		result = verification{loaded: loaded, firstTime: result.firstTime}
		result.err = result.verifyToken(token)
		s.verifications.Add(key, result)
	}
	if result.err != nil {
		return Grant{Name: result.name}, result.err
	}
	return selectGrant(result.grants, level), nil
}

func (v *verification) verifyToken(token string) error {
	var claims jwt.Claims
	parsed, err := jwt.ParseSigned(token, signatureAlgorithms)
	if err != nil || parsed.UnsafeClaimsWithoutVerification(&claims) != nil {
		return errors.New("the token is not a JWT with a public-key signature")
	}
	source := v.loaded.issuers[claims.Issuer]
	if source == nil {
		return fmt.Errorf("the company does not accept JWTs of the issuer %.200q", claims.Issuer)
	}
	allClaims, err := v.verifySignature(parsed, source)
	switch {
	case err != nil:
		return err
	case claims.Subject == "" || len(claims.Subject) > maxSubjectBytes || claims.Expiry == nil:
		return fmt.Errorf("the JWT needs the claim exp, and a sub of 1 to %d bytes", maxSubjectBytes)
	}
	if v.name = subjectPrefix + claims.Subject; time.Until(claims.NotBefore.Time()) > maxIssuerClockLead {
		return fmt.Errorf("the JWT is not valid before %s", claims.NotBefore.Time().UTC().Format(time.RFC3339))
	}
	err = fmt.Errorf("the company does not accept JWTs with the audience %.80q", strings.Join(claims.Audience, " "))
	for _, group := range v.loaded.groups {
		if group.Issuer != claims.Issuer || !claims.Audience.Contains(group.Audience) {
			continue
		}
		err = fmt.Errorf("%w: credential %q is in no group of the company's tokens file", ErrDenied, v.name)
		if !hasClaim(allClaims, group) {
			continue
		}
		grant, isIntact := v.loaded.grants[credentialKey{Group: group}]
		if !isIntact { // The other groups would deny what this one allows, and a denial can be final.
			return ErrNoIntactEntry
		}
		grant.Name, grant.Expiry = v.name, new(claims.Expiry.Time())
		v.grants = append(v.grants, grant)
	}
	if v.grants == nil {
		return err
	}
	return nil
}

func (v *verification) verifySignature(parsed *jwt.JSONWebToken, source *issuer) (claims map[string]any, err error) {
	keys, fetchTime := source.getKeys()
	keyID := parsed.Headers[0].KeyID
	for _, key := range keys {
		if (keyID == "" || keyID == key.KeyID) && parsed.Claims(key, &claims) == nil {
			return claims, nil
		}
	}
	if fetchTime.Before(v.firstTime) { // An issuer can give a new key the id of an old one.
		return nil, UnknownKeyError{source.startFetch(0)}
	}
	return nil, errors.New("no present key of its issuer has signed the JWT")
}

func hasClaim(claims map[string]any, group Group) bool {
	value, isFound := claims[group.Claim]
	for index := 0; index < len(group.Claim) && !isFound; index++ { // Each key of the path can have dots.
		nested, _ := claims[group.Claim[:index]].(map[string]any)
		if group.Claim[index] == '.' && nested != nil &&
			hasClaim(nested, Group{Claim: group.Claim[index+1:], Value: group.Value}) {
			return true
		}
	}
	if list, isList := value.([]any); isList {
		return slices.Contains(list, any(group.Value))
	}
	return value == any(group.Value)
}
